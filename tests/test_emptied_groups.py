"""A subgroup loses all its members in the middle of an iteration."""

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

    def call(self, groups):
        for group in groups:
            array = np.full(10, self.count)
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
