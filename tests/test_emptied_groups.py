"""A subgroup loses all its members in the middle of an iteration."""

from contextlib import ExitStack

import numpy as np
import pytest
from harness import MEMORY

import driftsum


class Chain:
    """Ranks 1 and 3 are a pair, each with a partner on its host. Arrays hold their iteration."""

    def __init__(self, comm, *, state, early):
        self.comm, self.count, self.state = comm, 0, state
        host = comm.group([0, 1] if comm.rank < 2 else [2, 3])
        pair = [comm.group([1, 3])] if comm.rank % 2 else []
        rest = [*pair, host] if comm.rank < 2 else [host, *pair]
        self.calls = [*pair * early, comm, *rest]
        self.rejoin()
        comm.share_state(lambda: str(self.count).encode())
        MEMORY.chain = self

    def rejoin(self):
        self.comm.rejoin(self.load if self.state else None)
        self.count = self.count if self.state else self.comm.step

    def load(self, saved):
        self.count = int(saved)

    def size_for(self, _group):
        return 10

    def call(self, groups):
        for group in groups:
            array = np.full(self.size_for(group), self.count)
            report = group.all_reduce(array)
            assert (array == self.count * len(report.members)).all(), (self.count, array)

    def train(self, count):
        while self.count < count:
            try:
                with self.comm.iteration():
                    self.call(self.calls)
                self.count += 1
            except driftsum.FellBehind:
                self.rejoin()
        return self.count

    def stop_before_the_pair(self):
        MEMORY.block = self.comm.iteration()
        MEMORY.block.__enter__()
        self.call(self.calls[: -2 if self.comm.rank == 1 else -1])


@pytest.mark.parametrize("state", [False, True], ids=["no_state", "state"])
@pytest.mark.parametrize("early", [0, 1], ids=["before_its_calls", "between_its_calls"])
def test_a_newcomer_goes_back_to_the_iteration_that_a_later_one_is_needed_in(launch, state, early):
    def start(comm):
        return Chain(comm, state=state, early=early).count

    def train(count):
        return lambda _: MEMORY.chain.train(count)

    job = launch([[0, 1], [2, 3]])
    job.run(start)
    job.run(train(3))
    job[0].start(train(6))
    job[2].start(train(4))
    job.run(lambda _: MEMORY.chain.stop_before_the_pair(), [1, 3])
    job[2].result()
    job[2].start(train(6))
    job[1].kill()
    job[3].kill()

    # Each follows its partner: rank 2 has finished iteration 3, and rank 0 is stuck in it.
    job.restart(3)
    assert job[3].run(start) == 4
    job[3].start(train(6))
    job.restart(1)
    assert job[1].run(start) == 3
    job[1].start(train(6))
    assert job.results() == [6] * 4


class LongerChain(Chain):
    """Rank 3 has a third group, in which it can begin an iteration without the world."""

    def __init__(self, comm, *, state, third, before, after, size):
        self.comm, self.count, self.state, self.rejoins = comm, 0, state, 0

        def own(*groups):
            return [comm.group(ranks) for ranks in groups if comm.rank in ranks]

        self.third, self.size = own(third), size
        self.calls = [*self.third * before, comm, *own([2, 3])]
        self.stop = len(self.calls)
        self.calls += [*self.third * after, *own([1, 3], [0, 1])]
        super().rejoin()
        MEMORY.chain = self

    def share(self):
        """Not at once: a rank can't save while it waits for the test's next order."""
        self.comm.share_state(lambda: str(self.count).encode())

    def train(self, count):
        self.share()
        return super().train(count)

    def rejoin(self):
        self.rejoins += 1
        super().rejoin()

    def size_for(self, group):
        return self.size if group in self.third else 10

    def begin(self, calls):
        MEMORY.block = ExitStack()
        MEMORY.block.enter_context(self.comm.iteration())
        self.call(self.calls[:calls])

    def resume(self, calls, count):
        self.share()
        try:
            with MEMORY.block:
                self.call(self.calls[calls:])
            self.count += 1
        except driftsum.FellBehind:
            self.rejoin()
        return self.train(count)


@pytest.mark.parametrize("state", [False, True], ids=["no_state", "state"])
@pytest.mark.parametrize(
    ("third", "before", "after", "size", "goes_back"),
    [
        pytest.param([3, 4], 1, 0, 10, True, id="its_results_are_kept"),
        pytest.param([3], 1, 1, 10, True, id="it_has_no_other_member"),
        pytest.param([3, 4], 1, 1, 10, False, id="it_has_left_the_iteration_out"),
        pytest.param([3, 4], 3, 0, 1 << 20, False, id="its_results_are_gone"),
    ],
)
def test_a_rank_is_needed_in_an_iteration_that_its_other_group_has_left(
    launch, state, third, before, after, size, goes_back
):
    def start(comm):
        return LongerChain(
            comm, state=state, third=third, before=before, after=after, size=size
        ).count

    def train(count):
        return lambda _: MEMORY.chain.train(count)

    job = launch([[0, 1], [2, 3, 4]], history="1MB")
    job.run(start)
    job.run(train(3))
    job.start(train(6), [0] + [4] * (4 not in third))
    job[2].start(train(4))
    job.run(lambda _: MEMORY.chain.begin(MEMORY.chain.stop), [1, *third])
    job[2].result()
    job[2].start(train(6))
    for rank in (1, *third):
        job[rank].kill()

    # These follow rank 2 into iteration 4, and complete steps there. Rank 0 still waits in 3.
    job.restart(*third)
    assert job.run(start, third) == [4] * len(third)
    job.run(lambda _: MEMORY.chain.begin(before), third)
    job.start(lambda _: MEMORY.chain.resume(before, 6), third)
    job.restart(1)
    job[1].run(start)
    job[1].start(train(6))
    assert job.results() == [6] * 5
    assert job[0].run(lambda _: MEMORY.chain.rejoins) == (0 if goes_back else 1)
    assert job[2].run(lambda _: MEMORY.chain.rejoins) == 0


def test_calls_of_different_iterations_are_never_added_and_use_their_step_up(launch):
    def start(comm):
        MEMORY.pair = comm.group([1, 2])
        comm.rejoin(print)

    def iterate(comm):
        with comm.iteration():
            return MEMORY.pair.all_reduce(np.ones(10)).step

    def skip_a_block(comm):
        with comm.iteration():
            pass

    job = launch([[0], [1], [2]])
    job[0].run(lambda comm: comm.share_state(bytes))
    job.run(lambda comm: comm.barrier())
    job[0].start(lambda comm: comm.barrier())
    for rank in (1, 2):
        job[rank].kill()
    job.restart(1, 2)
    job.run(start, [1, 2])

    job[1].run(skip_a_block)
    job.start(iterate, [1, 2])
    for rank in (1, 2):
        job[rank].error(driftsum.FellBehind, "another iteration")
    job.run(lambda comm: comm.rejoin(print), [1, 2])
    assert job.run(iterate, [1, 2]) == [1, 1]
    job.start(lambda comm: comm.barrier(), [1, 2])
    job.results()


def test_a_dropped_rank_is_admitted_to_finish_the_call_that_it_waits_in(launch):
    def start(comm):
        MEMORY.own = comm.group([comm.rank])
        MEMORY.own.barrier()

    def begin(comm):
        MEMORY.block = comm.iteration()
        MEMORY.block.__enter__()
        MEMORY.handle = comm.barrier_async()

    def run_on(comm):
        for _ in range(5):
            with comm.iteration():
                comm.barrier()

    def finish(_):
        MEMORY.handle.wait()
        return MEMORY.own.barrier().included

    job = launch([[0, 1], [2], [3]], max_missing=1, patience="1s")
    job.run(start)
    job[1].run(begin)
    job.run(run_on, [0, 2, 3])
    assert job[1].run(finish)
