"""Ctrl-C ends waits in which PyTorch keeps the main thread from running Python's handler."""

import os
import signal
import threading
import time

import pytest
from harness import MEMORY

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from test_torch_faults import start  # noqa: E402

import driftsum.torch  # noqa: E402


@pytest.fixture
def job(launch, device):
    """Rank 0 is ready for a `backward()` for which rank 1 never comes."""

    def prepare(_):
        MEMORY.model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1).to(device))

    job = launch([[0], [1]], init=False, timeout="1h")
    start(job, range(2), device)
    job.run(prepare)
    return job


def press_ctrl_c_while_waiting():
    """Presses it once this rank's next call is under way, and the main thread has got stuck."""

    def press(step):
        while MEMORY.comm.step == step:
            time.sleep(0.01)
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGINT)

    threading.Thread(target=press, args=(MEMORY.comm.step,), daemon=True).start()


def backward():
    MEMORY.model(torch.ones(4, device=MEMORY.model.device)).sum().backward()


def backward_with_a_hook():
    MEMORY.model.register_comm_hook(None, driftsum.torch.average_hook)
    backward()


def future():
    """PyTorch raises the future's own error, and Python then gets to its handler."""
    with pytest.raises(RuntimeError, match="Ctrl-C"):
        dist.barrier(async_op=True).get_future().wait()


def another_thread():
    """As autograd's thread for a GPU does, while the main thread waits for it in C++."""
    work, done = dist.barrier(async_op=True), torch.futures.Future()

    def wait():
        with pytest.raises(driftsum.Error, match="Ctrl-C"):
            work.wait()
        done.set_result(None)

    threading.Thread(target=wait, daemon=True).start()
    done.wait()


@pytest.mark.parametrize("wait", [backward, backward_with_a_hook, future, another_thread])
def test_ctrl_c_ends_the_wait_and_the_program_can_exit(job, wait):
    def rank(_):
        press_ctrl_c_while_waiting()
        try:
            wait()
        except KeyboardInterrupt:
            dist.destroy_process_group()
            return "interrupted"

    assert job[0].run(rank) == "interrupted"
    assert job[0].exit() == 0


def test_a_handler_that_only_notes_the_signal_lets_the_step_finish(job):
    def rank(_):
        noted = []
        signal.signal(signal.SIGINT, lambda *_: noted.append(True))
        press_ctrl_c_while_waiting()
        backward()
        while not noted:
            time.sleep(0.01)

    job[0].start(rank)
    job[1].start(lambda _: (time.sleep(3), backward()))
    job.results()


def test_with_such_a_handler_it_takes_another_ctrl_c(job):
    def rank(_):
        signal.signal(signal.SIGINT, lambda *_: None)
        stop = threading.Event()

        def press():
            while not stop.wait(0.2):
                os.kill(os.getpid(), signal.SIGINT)

        threading.Thread(target=press, daemon=True).start()
        with pytest.raises(RuntimeError, match="Ctrl-C"):
            backward()
        stop.set()

    job[0].run(rank)
