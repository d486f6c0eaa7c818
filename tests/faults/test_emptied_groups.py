"""A subgroup loses all its members in the middle of an iteration."""

import pytest
import training
from harness import MEMORY
from training import assert_same_state, train

import driftsum


def begin(calls):
    def rank(_):
        MEMORY.trainer.begin()
        MEMORY.trainer.call(calls(MEMORY.trainer) if callable(calls) else calls)

    return rank


def resume(count):
    return lambda _: (MEMORY.trainer.finish(), MEMORY.trainer.train(count))


def before_the_pair(trainer):
    """The index of the last call to ranks 1 and 3, or else the end."""
    indices = [index for index, ranks in enumerate(trainer.calls) if ranks == (1, 3)]
    return indices[-1] if indices else None


@pytest.mark.parametrize("shares", [False, True], ids=["no_state", "state"])
@pytest.mark.parametrize("early", [0, 1], ids=["before_its_calls", "between_its_calls"])
def test_the_iteration_is_done_again_though_one_rank_had_made_all_its_calls(launch, shares, early):
    # Ranks 1 and 3 are a pair, each with a partner on its host.
    start = training.start([*[[1, 3]] * early, None, [2, 3], [1, 3], [0, 1]], shares=shares)

    job = launch([[0, 1], [2, 3]], replica_size=1)
    job.run(start)
    job.run(train(3))
    job[0].start(train(6))
    job.run(begin(before_the_pair), [1, 2, 3])
    job[2].start(resume(6))
    job[1].kill()
    job[3].kill()

    # Rank 2 has all its results of iteration 3, and rank 0 is stuck in it.
    for rank in (3, 1):
        job.restart(rank)
        job[rank].run(start)
        job[rank].start(train(6))
    assert job.results() == [6, 6, (False, 6), 6]
    if shares:
        assert assert_same_state(job) == [[]] * 6


@pytest.mark.parametrize("shares", [False, True], ids=["no_state", "state"])
@pytest.mark.parametrize(
    ("third", "before", "after", "size"),
    [
        pytest.param((3, 4), 1, 0, 10, id="called_before_the_world"),
        pytest.param((3,), 1, 1, 10, id="it_has_no_other_member"),
        pytest.param((3, 4), 1, 1, 10, id="called_before_and_after"),
        pytest.param((3, 4), 3, 0, 1 << 21, id="with_large_results"),
    ],
)
def test_no_group_runs_ahead_of_an_iteration_that_a_later_newcomer_is_needed_in(
    launch, shares, third, before, after, size
):
    # Rank 3 has a third group, in which it could begin an iteration without the world.
    calls = [*[third] * before, None, [2, 3], *[third] * after, [1, 3], [0, 1]]
    start = training.start(calls, shares=shares, sizes={third: size})

    def after_the_hosts_own(trainer):
        return trainer.calls.index(None) + 1 + (trainer.comm.rank in (2, 3))

    job = launch([[0, 1], [2, 3, 4]], replica_size=1)
    job.run(start)
    job.run(train(3))
    job.start(train(6), [0] + [4] * (4 not in third))
    job.run(begin(after_the_hosts_own), [1, 2, *third])
    job[2].start(resume(6))
    for rank in (1, *third):
        job[rank].kill()

    # These come back first, and ask to begin while rank 1 is still away.
    job.restart(*third)
    job.run(start, third)
    job.start(train(6), third)
    job.restart(1)
    job[1].run(start)
    job[1].start(train(6))
    assert job.results() == [6, 6, (False, 6), 6, 6]
    if shares:
        assert assert_same_state(job) == [[]] * 6
        assert job.run(training.loads) == [0, 1, 0, 1, int(4 in third)]


def test_calls_of_different_iterations_are_never_added(launch):
    def skip_the_call(comm):
        with comm.iteration(lambda: None):
            pass

    def call(comm):
        with pytest.raises(driftsum.Timeout), comm.iteration(pytest.fail):
            MEMORY.trainer.groups[1, 2].all_reduce_async(training.data(2, 0, 10)).wait(2)

    job = launch([[0], [1], [2]], replica_size=1)
    start = training.start([[1, 2], None])
    job.run(start)
    job.run(training.iterate)
    job[0].start(training.iterate)
    for rank in (1, 2):
        job[rank].kill()
    job.restart(1, 2)
    job.run(start, [1, 2])

    # Rank 1 leaves the pair's call out, and so would meet rank 2's with its next iteration's.
    job[1].start(skip_the_call)
    job[2].run(call)
    job[1].result()
    job.start(training.iterate, [1, 2])
    assert job.results() == [[]] * 3
    assert assert_same_state(job) == [[]] * 2


def test_a_dropped_rank_leaves_the_call_that_it_waits_in_and_its_own_group_goes_on(launch):
    def begin(comm):
        MEMORY.trainer.begin()
        MEMORY.handle = comm.all_reduce_async(training.data(1, 100, training.SIZE))

    def finish(_):
        # Its input may have been in a provisional sum, but it has not voted.
        assert not MEMORY.trainer.finish() and MEMORY.handle.done()
        MEMORY.trainer.until_whole()

    job = launch([[0, 1], [2], [3]], replica_size=1, max_missing=1, patience="1s")
    job.run(training.start([None, [0], [1], [2], [3]]))
    job.run(training.iterate)
    job[1].run(begin)
    job.run(train(6), [0, 2, 3])
    job.start(training.until_whole, [0, 2, 3])
    job[1].run(finish)
    job.results([0, 2, 3])
    assert assert_same_state(job)[:6] == [[]] + [[1]] * 5
