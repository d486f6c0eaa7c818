"""A checkpoint that is written after every block, also after one whose outcome is still open."""

import contextlib
import threading

import pytest
from test_late_update_catching_up import SlowVote
from test_late_updates import CertainStall, run  # noqa: F401

import driftsum


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for the loop's test")
def test_a_checkpoint_just_before_the_loops_test_gets_the_count_of_its_state(run):  # noqa: F811
    def rank(comm):
        updates, checkpoints, stall = [], [], CertainStall(comm, 1)
        for _ in range(9):
            with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
                stall.before_the_vote(it)
            checkpoints.append((len(updates), comm.committed))
            if comm.committed >= 4:
                break
        return checkpoints

    assert all(state == count for state, count in run(rank))


# These loops are at the top level, since a nested function reaches its rank without its source.
def attempt(comm, updates, waits):
    """The first `waits` waits for the outcome of the second iteration run out."""
    with contextlib.suppress(driftsum.Timeout), comm.iteration(lambda: updates.append(0)) as it:
        if it.number == 1:
            it._attempt = SlowVote(it._attempt, *[driftsum.Timeout] * waits)


def count(comm):
    return comm.committed


def break_after_the_checkpoint(comm, updates, checkpoints, waits):
    for _ in range(9):
        attempt(comm, updates, waits)
        checkpoints.append((len(updates), comm.committed))
        if comm.committed >= 4:
            break


def count_by_the_state(comm, updates, checkpoints, waits):
    while len(updates) < 4:
        attempt(comm, updates, waits)
        checkpoints.append((len(updates), comm.committed))


def share_a_helper_with_the_test(comm, updates, checkpoints, waits):
    while count(comm) < 4:
        attempt(comm, updates, waits)
        checkpoints.append((len(updates), count(comm)))


def hold_a_lock(comm, updates, checkpoints, waits):
    for _ in range(4):
        with threading.Lock():
            attempt(comm, updates, waits)
        checkpoints.append((len(updates), comm.committed))


def train(comm, loop, waits):
    """Gives how many updates there were, and by how much each checkpoint's count was ahead."""
    loop(comm, updates := [], checkpoints := [], waits)
    return len(updates), {count - state for state, count in checkpoints}


@pytest.mark.parametrize("waits", [1, 2, 3])
@pytest.mark.parametrize(
    "loop", [break_after_the_checkpoint, count_by_the_state, share_a_helper_with_the_test]
)
def test_a_checkpoint_after_every_block_gets_the_count_of_its_state(launch, loop, waits):
    assert launch([[0]], replica_size=1)[0].run(lambda comm: train(comm, loop, waits)) == (4, {0})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a loop has no extra wait")
def test_a_checkpoint_after_a_block_under_a_lock_gets_the_count_of_its_state(launch):
    assert launch([[0]], replica_size=1)[0].run(lambda c: train(c, hold_a_lock, 1)) == (4, {0})


def take_the_batch_after_the_block(comm):
    updates, batches = [], [0]
    for _ in range(4):
        attempt(comm, updates, 1)
        batches.append(comm.committed)
    return batches


def test_a_line_that_picks_the_next_batch_still_gets_the_new_count(launch):
    assert launch([[0]], replica_size=1)[0].run(take_the_batch_after_the_block) == [0, 1, 2, 3, 4]


def catch_the_error_of_a_late_update(comm):
    def update():
        if it.number == 1:
            raise MemoryError

    for _ in range(3):
        try:
            with comm.iteration(update) as it:
                if it.number == 1:
                    it._attempt = SlowVote(it._attempt, driftsum.Timeout)
        except driftsum.Timeout:
            pass
        except MemoryError:
            return True
        count(comm)
    return False


def is_caught_by_the_loop(comm):
    with contextlib.suppress(MemoryError):
        return catch_the_error_of_a_late_update(comm)
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is raised after the `try`")
def test_a_loop_that_reads_the_count_after_every_block_can_catch_a_late_updates_error(launch):
    assert launch([[0]], replica_size=1)[0].run(is_caught_by_the_loop)
