"""An operation has no thread of its own: the caller's and a fixed few do all the work."""

import contextlib
import os
import queue
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from harness import HANG_SECONDS, MEMORY, until
from launching import run_on_hosts

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402


@pytest.fixture
def job(launch):
    return started(launch, [[0], [1]], replica_size=None)


def strided(value):
    """Its result needs a copy that the backend makes."""
    return torch.full((3, 4), float(value)).t()


def total(value):
    dist.all_reduce(tensor := strided(value))
    return tensor.unique().item()


def test_eighty_buckets_take_as_many_threads_as_one_and_their_callbacks_run_in_order(job):
    def begin(count):
        def note(index):
            return lambda _: MEMORY.ran.append((index, threading.get_ident()))

        MEMORY.ran = []
        works = [dist.all_reduce(strided(1), async_op=True) for _ in range(count)]
        MEMORY.futures = [work.get_future().then(note(at)) for at, work in enumerate(works)]

    def finish(_):
        torch.futures.wait_all(MEMORY.futures)
        order, threads = zip(*MEMORY.ran, strict=True)
        assert list(order) == list(range(len(MEMORY.futures))) and len(set(threads)) == 1
        return len(os.listdir("/proc/self/task"))

    def threads_for(count):
        job[0].run(lambda _: begin(count))
        assert job[1].run(lambda _: {total(1) for _ in range(count)}) == {2}
        return job[0].run(finish)

    assert threads_for(1) == threads_for(80)


def test_a_callback_may_wait_for_a_future_whose_callbacks_come_after_it(job):
    def begin(_):
        first, second = (dist.all_reduce(strided(it), async_op=True).get_future() for it in (1, 2))
        second = second.then(lambda done: done.value()[0].unique().item())
        MEMORY.future = first.then(lambda _: second.wait())

    job[0].run(begin)
    assert job[1].run(lambda _: [total(10), total(20)]) == [11, 22]
    assert job[0].run(lambda _: MEMORY.future.wait()) == 22


def test_a_handles_callback_may_make_a_synchronous_call_but_wait_for_no_future(job):
    def callback(_):
        MEMORY.seen.put(total(1))
        (work := dist.barrier(async_op=True)).get_future()
        try:
            work.wait()
        except driftsum.ConfigError as error:
            MEMORY.seen.put(str(error))

    def begin(_):
        MEMORY.seen = queue.SimpleQueue()
        MEMORY.comm.barrier_async().add_done_callback(callback)

    job[0].run(begin)
    assert job[1].run(lambda _: (MEMORY.comm.barrier(), total(10))[1]) == 11
    result, refusal = job[0].run(lambda _: [MEMORY.seen.get(timeout=HANG_SECONDS) for _ in "ab"])
    assert result == 11 and "can't wait" in refusal
    job[1].run(lambda _: dist.barrier())


def in_the_next_wait(handler):
    """Runs a signal's handler once this rank's main thread waits inside the library."""
    main = threading.get_ident()

    def send():
        until(lambda: sys._current_frames()[main].f_code.co_name == "_block")
        signal.pthread_kill(main, signal.SIGUSR1)

    signal.signal(signal.SIGUSR1, lambda *_: handler())
    threading.Thread(target=send, daemon=True).start()


def test_an_operation_goes_on_after_ctrl_c(job):
    def press():
        raise KeyboardInterrupt

    def begin(_):
        in_the_next_wait(press)
        MEMORY.first = strided(1)
        with pytest.raises(KeyboardInterrupt):
            dist.all_reduce(MEMORY.first)

    job[0].run(begin)
    job[1].start(lambda _: [total(10), total(20)])
    assert job[0].run(lambda _: (total(2), MEMORY.first.unique().item())) == (22, 11)


def test_a_signals_handler_may_make_a_call_inside_the_wait_for_another(job):
    def run(_):
        totals = []
        in_the_next_wait(lambda: (dist.send(torch.ones(1), 1), totals.append(total(2))))
        return [total(1), *totals]

    job[1].start(lambda _: (dist.recv(torch.ones(1), 0), total(10), total(20)))
    assert job[0].run(run) == [11, 22]


def test_a_signals_handler_never_waits_for_the_operation_that_it_has_interrupted(job):
    def handler(*_):
        with pytest.raises(driftsum.ConfigError, match="signal's handler"):
            dist.barrier()
        dist.destroy_process_group()

    def run(_):
        def pack(tensors):
            signal.raise_signal(signal.SIGUSR1)
            return tensors[0]

        signal.signal(signal.SIGUSR1, handler)
        driftsum.torch._backend.collectives._pack = pack
        with pytest.raises(driftsum.Closed):
            dist.all_reduce(torch.ones(1))

    job[0].run(run)


def test_every_sum_is_right_however_each_rank_waits_for_it(launch):
    """The ranks dawdle for about as long as their timeout, so results race with timeouts."""

    def patiently(wait):
        while True:
            try:
                return wait()
            except RuntimeError as error:
                assert isinstance(error, driftsum.Timeout) or "Timeout" in str(error)

    def at_once(tensor):
        try:
            dist.all_reduce(tensor)
        except driftsum.Timeout as error:
            patiently(error.handle.wait)

    def run(_):
        draw, elsewhere = random.Random(dist.get_rank()), ThreadPoolExecutor(1)
        waits = [
            lambda work: work.wait(),
            lambda work: work.wait(timedelta(milliseconds=1)),
            lambda work: work.get_future().wait(),
            lambda work: work.is_completed() or work.wait(),
            lambda work: elsewhere.submit(work.wait).result(),
        ]
        dist.group.WORLD.set_timeout(timedelta(milliseconds=20))
        unchecked = []
        for step in range(1500):
            time.sleep(draw.uniform(0, 0.2) if draw.random() < 0.02 else 0)
            tensor = strided(step) if draw.random() < 0.5 else torch.full((12,), float(step))
            unchecked.append((step, tensor))
            way = draw.randrange(-3, len(waits) + 1) if step % 100 < 99 else 0
            if way == len(waits):
                at_once(tensor)
            else:
                work = dist.all_reduce(tensor, async_op=True)
                if way < 0:
                    continue
                with contextlib.suppress(RuntimeError):
                    waits[way](work)
                patiently(work.wait)
            # Earlier results are in place too, though nobody has waited for them.
            while unchecked:
                at, result = unchecked.pop()
                assert result.eq(3 * at).all()

    started(launch, [[0, 1], [2]], replica_size=None, patience=HANG_SECONDS).run(run)


def test_the_callers_modes_change_no_result(job):
    def run(_):
        tensors = [strided(1).half(), strided(2).half()]
        sparse, parts = torch.ones(2).to_sparse(), [strided(0).half() for _ in range(2)]
        with torch.autocast("cpu"), torch.device("meta"), torch.inference_mode():
            dist.group.WORLD.allreduce_coalesced(tensors).wait()
            dist.all_reduce(sparse)
            future = dist.all_gather(parts, tensors[1], async_op=True).get_future()
        future.wait()
        return [it.unique().item() for it in (*tensors, sparse.to_dense(), *parts)]

    assert job.run(run) == [[2, 4, 2, 4, 4]] * 2


def test_the_backend_imports_none_of_pytorchs_slow_parts(tmp_path):
    """Neither to start, nor to write the flight recorder's stacks at a timeout."""
    program = """if True:
        import datetime, os, pathlib, pickle, sys, pytest, torch.distributed as dist, driftsum.torch
        os.environ["TORCH_FR_DUMP_TEMP_FILE"] = sys.argv[1]
        os.environ.pop("TORCH_INCLUDE_STACK_TRACE", None)
        comm = driftsum.torch.init_process_group()
        group = dist.new_group(timeout=datetime.timedelta(seconds=60 if comm.rank else 0.1))
        if comm.rank == 0:
            pytest.raises(driftsum.Timeout, dist.barrier, group)
            dump = pickle.loads(pathlib.Path(sys.argv[1] + "0").read_bytes())
            assert dump["entries"][-1]["frames"]
        dist.barrier()
        if comm.rank == 1:
            dist.barrier(group)
        slow = "_dynamo", "_inductor", "distributed.tensor", "distributed.fsdp"
        assert not [name for name in slow if f"torch.{name}" in sys.modules]
    """
    run_on_hosts([2], "python", "-c", program, str(tmp_path / "trace"))
