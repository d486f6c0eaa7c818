"""A bit that flips in an agent's memory or in shared memory ends the agent, and spoils no result.

The tests fill arrays with numbers of their own, look for those in a process that they have started,
and change one through /proc/PID/mem.
"""

import contextlib
import ctypes
import os
import random
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest
from bit_flips import VALUES, flip, places
from harness import MEMORY, pause, until

import driftsum

CORRUPT, CHANGED_INPUT = 86, 87
PR_SET_CHILD_SUBREAPER = 36
SIZE = 600_000


def settled_places(pid, value, shared):
    """The same, once there are some and no more come."""
    found = [[]]
    while not found[-1] or found[-3:] != found[-1:] * 3:
        time.sleep(0.2)
        found.append(places(pid, value, shared))
    return found[-1]


@pytest.fixture
def start(launch, tmp_path):
    """Like `launch`, but the rank that starts the first host's agent can learn how that ends."""

    def adopt(_):
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        os.environ["DRIFTSUM_LOG_FILE"] = str(tmp_path / "log")

    def start(layout, **settings):
        job = launch(layout, init=False, **settings)
        job.run(adopt, layout[0])
        job.init()
        return job

    return start


@pytest.fixture
def assert_ended(tmp_path):
    def exit_code(agent):
        with contextlib.suppress(ChildProcessError):
            return os.waitstatus_to_exitcode(os.waitpid(agent, 0)[1])

    def assert_ended(job, agent, code, text):
        assert code in job.run(lambda _: exit_code(agent), job.layout[0])
        assert text in (tmp_path / "log").read_text()

    return assert_ended


def begin(comm, collective="all_reduce", shared=False, dtype=np.float32):
    """Starts a call in which rank 0 both gives and gets, where the collective allows that."""
    array = MEMORY.array = comm.empty(SIZE, dtype) if shared else np.empty(SIZE, dtype)
    array[:] = VALUES[comm.rank]
    parts = comm.world_size
    out = MEMORY.out = np.zeros(
        {"reduce_scatter": SIZE // parts, "scatter": SIZE // parts, "all_to_all": SIZE}.get(
            collective, SIZE * parts
        ),
        dtype,
    )
    MEMORY.handle = {
        "all_reduce": lambda: comm.all_reduce_async(array),
        "borrow": lambda: comm.all_reduce_async(array, borrow=True),
        "broadcast": lambda: comm.broadcast_async(array),
        "reduce_scatter": lambda: comm.reduce_scatter_async(out, array),
        "all_gather": lambda: comm.all_gather_async(out, array),
        "all_to_all": lambda: comm.all_to_all_async(out, array),
        "gather": lambda: comm.gather_async(None if comm.rank else out, array),
        "scatter": lambda: comm.scatter_async(out, None if comm.rank else array),
        "send": lambda: comm.recv_async(array, 0) if comm.rank else comm.send_async(array, 1),
    }[collective]()


def fail(comm):
    """The call's error. Its arrays must be as they were."""
    with pytest.raises(driftsum.Error) as caught:
        MEMORY.handle.wait()
    assert (MEMORY.array == MEMORY.array.dtype.type(VALUES[comm.rank])).all()
    assert not MEMORY.out.any()
    return type(caught.value), str(caught.value)


COLLECTIVES = ["all_reduce", "reduce_scatter", "all_gather", "all_to_all", "gather", "scatter"]


@pytest.mark.parametrize("collective", [*COLLECTIVES, "broadcast", "send"])
def test_a_flip_in_the_copy_of_an_input_fails_all_who_need_it(start, assert_ended, collective):
    job = start([[0], [1]], timeout=10)
    pause(agent := job.agent(0))
    job.run(lambda comm: begin(comm, collective))
    # The end of the input goes to rank 1, unless the call gathers at rank 0.
    flip(job[0].process.pid, places(job[0].process.pid, VALUES[0], shared=True)[-1:])
    os.kill(agent, signal.SIGCONT)
    assert job.run(fail, [0] if collective == "gather" else [0, 1])[0][0] is driftsum.AgentLost
    assert_ended(job, agent, CORRUPT, "memory is corrupt: the copy of a rank's input")


@pytest.mark.parametrize("layout", [[[0], [1]], [[0, 1]]])
def test_writing_to_a_shared_array_in_flight_gets_an_error_that_says_so(
    start, assert_ended, layout
):
    job = start(layout, timeout=10)
    pause(agent := job.agent(0))
    job.run(lambda comm: begin(comm, "borrow", shared=True))
    job[0].run(lambda _: MEMORY.array[7:8].fill(0))
    os.kill(agent, signal.SIGCONT)
    job[0].start(lambda _: MEMORY.handle.wait())
    job[0].error(driftsum.AgentLost, "shared array changed while the call was in flight")
    job[1].run(fail)
    assert_ended(job, agent, CHANGED_INPUT, "a shared array changed while its call was in flight")


@pytest.mark.parametrize("layout", [[[0], [1]], [[0, 1]]])
def test_writing_to_the_input_of_a_sum_in_place_changes_no_result(launch, layout):
    job = launch(layout)
    pause(agent := job.agent(0))
    job.run(lambda comm: begin(comm, shared=True))
    job[0].run(lambda _: MEMORY.array[7:8].fill(0))
    os.kill(agent, signal.SIGCONT)
    job.run(lambda _: MEMORY.handle.wait().step)
    assert job.run(lambda _: (MEMORY.array == sum(VALUES[:2])).all()) == [True, True]


@pytest.mark.parametrize("layout", [[[0], [1]], [[0, 1]]])
def test_nor_does_such_a_write_in_an_iteration(launch, layout):
    def enter_and_begin(comm):
        MEMORY.block = comm.iteration(lambda: None)
        MEMORY.block.__enter__()
        begin(comm, shared=True)

    job = launch(layout, replica_size=1)
    job[0].run(enter_and_begin)
    job[0].run(lambda _: MEMORY.array[::1000].fill(0))
    job[1].run(enter_and_begin)
    job.run(lambda _: MEMORY.handle.wait().step)
    assert job.run(lambda _: (MEMORY.array == sum(VALUES[:2])).all()) == [True, True]


def test_an_ordinary_array_that_changes_while_it_is_copied_is_not_taken_for_corruption(launch):
    def sum_one_array_many_times_at_once(comm):
        array = np.ones(4 * SIZE, np.int32)
        return [it.wait().step for it in [comm.all_reduce_async(array) for _ in range(40)]]

    assert launch([[0], [1]]).run(sum_one_array_many_times_at_once) == [list(range(40))] * 2


@pytest.mark.parametrize("encrypt", [False, True])
@pytest.mark.parametrize(
    ("layout", "operand"),
    [([[0], [1], [2]], VALUES[2]), ([[0], [1], [2, 3]], VALUES[2] + VALUES[3])],
    ids=["an input", "a partial sum"],
)
def test_a_flip_in_an_operand_that_waits_for_a_late_rank(
    start, assert_ended, layout, operand, encrypt
):
    job = start(layout, timeout=10, encrypt=encrypt)
    agent = job.agent(0)
    job.run(begin, [0, *layout[2]])
    # A flip before a frame's check would only have it sent again. So wait until all have come.
    flip(agent, settled_places(agent, operand, shared=False))
    job[1].run(begin)
    assert job.run(fail)[0][0] is driftsum.AgentLost
    assert_ended(job, agent, CORRUPT, "memory is corrupt: a sum or a frame that the agent holds")


@pytest.mark.parametrize("encrypt", [False, True])
@pytest.mark.parametrize(
    ("shared", "code", "text"),
    [
        (False, CORRUPT, "memory is corrupt: a sum or a frame that the agent holds"),
        (True, CHANGED_INPUT, "a shared array changed while its call was in flight"),
    ],
    ids=["in the agent", "in the rank's array"],
)
def test_a_sum_that_its_receiver_refuses_is_not_sent_for_ever(
    start, assert_ended, encrypt, shared, code, text
):
    job = start([[0], [1], [2]], timeout=15, encrypt=encrypt)
    agent, receiver = job.agent(0), job.agent(2)
    job.run(lambda comm: begin(comm, shared=shared), [0, 2])
    settled_places(agent, VALUES[2], shared=False)
    # The first frames fill the lane's window, and the other finished sums wait behind them.
    pause(receiver)
    job[1].run(begin)
    flip(agent, settled_places(agent, sum(VALUES[:3]), shared=True))
    os.kill(receiver, signal.SIGCONT)
    assert job.run(fail)[0][0] is driftsum.AgentLost
    assert_ended(job, agent, code, text)


@pytest.mark.parametrize(
    ("collective", "shared", "value"),
    [
        ("all_reduce", False, VALUES[0] + VALUES[1]),
        ("all_reduce", True, VALUES[0] + VALUES[1]),
        ("borrow", False, VALUES[0] + VALUES[1]),
        ("reduce_scatter", False, VALUES[0] + VALUES[1]),
        ("reduce_scatter", True, VALUES[0] + VALUES[1]),
        ("all_gather", False, VALUES[1]),
        ("all_to_all", True, VALUES[1]),
        ("gather", False, VALUES[0]),
    ],
)
def test_a_flip_in_a_result_is_never_returned_and_the_rank_can_go_on(
    start, assert_ended, collective, shared, value
):
    job = start([[0], [1], [2]], max_missing=1)
    agent = job.agent(0)

    def begin_in_a_pair(comm):
        MEMORY.pair = comm.group([0, 1])
        begin(MEMORY.pair, collective, shared)
        if (collective, shared, comm.rank) == ("all_reduce", True, 0):
            # Otherwise the result would be in the program's own array by the time of the flip.
            with pytest.raises(driftsum.Timeout):
                MEMORY.handle.wait(0.01)

    job[0].run(begin_in_a_pair)
    job[0].pause()
    job[1].run(begin_in_a_pair)
    job[1].run(lambda _: MEMORY.handle.wait().step)
    found = places(agent, value, shared=True)
    flip(agent, [found[len(found) // 2]])
    job[0].resume()
    kind, text = job[0].run(fail)
    assert kind is driftsum.AgentLost and "memory is corrupt" in text
    assert_ended(job, agent, CORRUPT, "memory is corrupt: a result in shared memory")

    def sum_with_everyone(comm):
        while comm.all_reduce(array := np.ones(3)).missing:
            pass
        return array.tolist()

    job[0].start(lambda comm: (comm.rejoin(), sum_with_everyone(comm))[1])
    job.start(sum_with_everyone, [1, 2])
    assert job.results() == [[3, 3, 3]] * 3


def test_a_state_that_changes_on_its_way_to_a_newcomer_is_not_loaded(launch):
    def iterate(comm):
        state, saves, loads = np.zeros(8 * SIZE, np.int64), [], []

        def disturb():
            while len(saves) == 1:
                state[-1] += 1

        def save():
            saves.append(threading.Thread(target=disturb, daemon=True))
            saves[-1].start()
            if len(saves) > 1:
                saves[0].join()
                state[-1] = -1
            return [state]

        comm.share_state(save, lambda parts: loads.append(np.frombuffer(parts[0], np.int64)[-1]))
        comm._sharing.needs_trial = False  # Each save that is counted must be for a heal.
        while True:
            with comm.iteration(lambda: None) as attempt:
                comm.barrier()
            if attempt.committed and not attempt.missing:
                return len(saves), loads

    def go_on_alone(comm):
        while not comm.committed:
            with comm.iteration(lambda: None):
                comm.barrier()

    job = launch([[0, 1]], replica_size=1, max_missing=1)
    job[1].kill()
    job[0].run(go_on_alone)
    job.restart(1)
    assert job.run(iterate) == [(2, []), (0, [-1])]


@pytest.mark.parametrize("encrypt", [False, True])
def test_training_stays_right_while_bits_flip_at_random(launch, tmp_path, encrypt):
    """Flips hit whatever is there: sums in the making, frames on their way, results, and heals."""
    layout, state_value = [[0, 1], [2], [3]], 777.125

    def train(comm):
        state = np.full(4 * SIZE, state_value, np.float32)

        def load(parts):
            assert (np.frombuffer(parts[0], np.float32) == state_value).all()

        def update():
            total = sum(value for rank, value in enumerate(VALUES) if rank in attempt.members)
            assert all((array == total).all() for array in arrays)

        comm.share_state(lambda: [state], load)
        arrays = [np.empty(4 * SIZE, np.float32), comm.empty(4 * SIZE)]
        while True:
            with comm.iteration(update) as attempt:
                for array in arrays:
                    array[:] = VALUES[comm.rank]
                    comm.all_reduce_async(array)
                is_over = np.array(
                    [(tmp_path / "enough").exists() and not attempt.missing], np.int8
                )
                comm.all_reduce(is_over, op="min")
            if attempt.committed and is_over[0]:
                return comm.committed

    def crashes():
        return (tmp_path / "log").read_text().count("memory is corrupt")

    def flip_and_count():
        assert not any(rank.is_done() and [rank.result()] for rank in job)
        for agent in job.agents():
            with contextlib.suppress(OSError, IndexError):
                if b"DRIFTSUM_LOG_FILE" in Path(f"/proc/{agent}/environ").read_bytes():
                    found = places(agent, random.choice(targets), in_arrays=False)
                    flip(agent, random.choices(found, k=3))
        return crashes() >= 8

    job = launch(layout, init=False, replica_size=1, max_missing=2, encrypt=encrypt)
    job.run(lambda _: os.environ.update(DRIFTSUM_LOG_FILE=str(tmp_path / "log")), [0, 1])
    job.init()
    targets = [VALUES[0] + VALUES[1], VALUES[2], VALUES[3], sum(VALUES), state_value]
    job.start(train)
    until(flip_and_count)
    (tmp_path / "enough").touch()
    assert len(set(job.results())) == 1
