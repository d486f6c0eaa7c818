"""An attempt goes on without a lost replica, unless some rank already depends on that replica."""

import numpy as np
import pytest
import training
from harness import HANG_SECONDS, MEMORY, until
from training import assert_same_state

import driftsum

LAYOUT = [[0], [1], [2], [3], [4], [5]]
SURVIVORS = range(4)


def start(launch, max_missing=2):
    """Three replicas of two ranks are in iteration 1, and have made one call inside themselves."""

    def begin(comm):
        mates = [2 * comm.replica, 2 * comm.replica + 1]
        trainer = training.Trainer(comm, [mates, range(comm.shard, 6, 2), mates, None])
        trainer.train(1)
        trainer.begin()
        trainer.groups[tuple(mates)].barrier()

    job = launch(LAYOUT, replica_size=2, max_missing=max_missing, patience=HANG_SECONDS)
    job.run(begin)
    return job


def kill(job, rank):
    """Returns once the view has changed, which ends the attempt of the rank's mate."""
    job[rank].kill()
    job[rank ^ 1].run(lambda _: until(MEMORY.trainer.attempt._attempt.poll_aborted))


def finish(_):
    return MEMORY.trainer.finish()


def test_an_attempt_commits_without_a_replica_that_was_lost_as_it_computed(launch):
    job = start(launch)
    kill(job, 5)
    assert job.run(finish, range(5)) == [True] * 4 + [False]
    job.restart(5)
    job[5].run(training.start([[4, 5], [1, 3, 5], [4, 5], None]))
    job.run(training.until_whole)
    assert assert_same_state(job)[:2] == [[], [4, 5]]


def test_a_sum_that_waits_for_a_lost_replica_is_done_again_without_it(launch):
    def call(comm):
        MEMORY.array = comm.empty(1 << 20, np.float32)
        MEMORY.array[:] = 1 << comm.rank
        MEMORY.handle = comm.all_reduce_async(MEMORY.array)

    def wait(_):
        return MEMORY.handle.wait().missing, set(MEMORY.array.tolist())

    job = start(launch)
    job.run(call, SURVIVORS)
    job[5].kill()
    assert job.run(wait, SURVIVORS) == [([4, 5], {15})] * 4
    assert job.run(finish, SURVIVORS) == [True] * 4


def test_an_attempt_outlives_two_losses(launch):
    job = start(launch, max_missing=4)
    kill(job, 5)
    kill(job, 3)
    assert job.run(finish, [0, 1]) == [True, True]
    assert job.run(lambda _: MEMORY.trainer.digest()[0], [0, 1]) == [[[], [2, 3, 4, 5]]] * 2


def test_an_attempt_is_aborted_once_any_survivor_has_a_sum_with_the_lost_replica(launch):
    job = start(launch)
    job.run(lambda _: MEMORY.trainer.groups[0, 2, 4].all_reduce(np.ones(1)), [0, 2, 4])
    kill(job, 5)
    assert job.run(finish, SURVIVORS) == [False] * 4
    assert job.run(training.iterate, SURVIVORS) == [[4, 5]] * 4


def test_an_attempt_is_aborted_once_any_survivor_has_read_its_members(launch):
    def members(_):
        return MEMORY.trainer.attempt.members

    job = start(launch)
    assert job[1].run(members) == list(range(6))
    kill(job, 5)
    assert job.run(finish, SURVIVORS) == [False] * 4
    assert job[1].run(members) == list(range(6))
    assert job.run(training.iterate, SURVIVORS) == [[4, 5]] * 4


@pytest.mark.parametrize("reads", [False, True])
def test_ranks_that_share_another_library_read_the_members_that_they_entered_with(launch, reads):
    """What they read may decide their calls in that library, so it can't depend on the moment."""

    def enter(comm):
        MEMORY.attempt = comm.iteration(lambda: None, agree=lambda _: None).__enter__()

    def go_on(comm):
        assert comm.barrier().missing == [2]
        if reads:
            assert MEMORY.attempt.members == [0, 1, 2]
            with pytest.raises(driftsum.Aborted):
                comm.barrier()
        MEMORY.attempt.__exit__(None, None, None)
        return MEMORY.attempt.committed, MEMORY.attempt.missing

    job = launch([[0], [1], [2]], replica_size=1, max_missing=1, patience=HANG_SECONDS)
    job.run(enter)
    job[2].kill()
    assert job.run(go_on, [0, 1]) == [(False, []) if reads else (True, [2])] * 2
