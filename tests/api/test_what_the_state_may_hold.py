"""A state arrives as it was, or is refused while nothing is at stake."""

import array
import ctypes
from decimal import Decimal
from fractions import Fraction

import numpy as np
import pytest
from harness import MEMORY

import driftsum


def commit(comm):
    committed = comm.committed
    while comm.committed == committed:
        with comm.iteration(lambda: None):
            comm.barrier()


def test_every_number_and_typed_array_arrives_as_it_was(launch):
    def iterate(comm):
        order, loaded = array.array("i", [1000, -1]), []
        numbers = [Fraction(-1, 3), Fraction(2), Decimal("1.10"), complex(-0.0, 0.1)]
        state = [order, order, array.array("d"), *numbers]
        comm.share_state(lambda: state, loaded.extend)
        commit(comm)
        return repr(loaded) == repr(state) and loaded[0] is loaded[1]

    job = launch([[0], [1]], replica_size=1)
    job.run(iterate)
    job[1].kill()
    job.restart(1)
    assert job.run(iterate) == [False, True]


def test_what_cannot_be_carried_is_refused_after_the_first_commit(launch):
    def rank(comm):
        views = memoryview(np.ones(2)), memoryview(np.ones((2, 2), np.uint8))
        for item in {1}, (ctypes.c_int * 2)(), np.array([None]), *views:
            comm.share_state(lambda item=item: [item], print)
            commit(comm)
            with pytest.raises(driftsum.InvalidArgument, match=type(item).__name__):
                commit(comm)

    launch([[0]], replica_size=1).run(rank)


def test_a_state_that_goes_bad_later_costs_the_newcomer_and_not_the_donor(launch):
    def begin(comm):
        MEMORY.state = []
        comm.share_state(lambda: MEMORY.state, print)
        commit(comm)
        commit(comm)
        MEMORY.state.append({1})

    def meet(comm):
        if comm.joined_late:
            comm.share_state(list, print)
            with pytest.raises(driftsum.InvalidArgument, match=r"donor.*a set"):
                commit(comm)
        else:
            with comm.iteration(lambda: None):
                comm.barrier()
            MEMORY.state.clear()
        while comm.committed < 3:
            commit(comm)

    job = launch([[0], [1]], replica_size=1)
    job.run(begin)
    job[1].kill()
    job.restart(1)
    job.run(meet)
