"""A loop that counts by its own state, and whose last `update` is late.

The loops are at the top level, since a nested function reaches its rank without its source.
"""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from driftsum._loop_test import LoopTest
from test_late_updates import CertainStall, run  # noqa: F401


def count_by_an_attribute(attempt):
    model = SimpleNamespace(steps=0)
    while model.steps < 3:
        attempt(lambda: setattr(model, "steps", model.steps + 1))


def count_by_a_variable(attempt):
    steps = 0

    def update():
        nonlocal steps
        steps += 1

    while steps < 3:
        attempt(update)


def count_and_break(attempt):
    updates = []
    while True:
        if len(updates) >= 3:
            break
        attempt(lambda: updates.append(None))


@pytest.mark.parametrize("loop", [count_by_an_attribute, count_by_a_variable, count_and_break])
def test_no_call_is_made_for_an_iteration_past_the_end(run, loop):  # noqa: F811
    def rank(comm):
        summed, stall = set(), CertainStall(comm, 1)

        def attempt(update):
            with stall.catching(), comm.iteration(update) as it:
                comm.all_reduce(np.ones(1))
                summed.add(it.number)
                stall.before_the_vote(it)

        loop(attempt)
        return comm.committed, summed

    assert run(rank) == (3, {0, 1, 2})


def make_five_sums(comm):
    sums, stall, ones = [], CertainStall(comm, 1), np.ones(1)
    while len(sums) < 5:
        with stall.catching(), comm.iteration(lambda: sums.append(ones[0])) as it:
            comm.all_reduce(ones)
            stall.before_the_vote(it)
    return comm.committed, sums


def test_a_loop_goes_on_after_a_late_update_that_was_not_its_last(run):  # noqa: F811
    assert run(make_five_sums) == (5, [1] * 5)


def test_a_loop_that_tests_nothing_of_the_state_loses_no_pass():
    model = SimpleNamespace(steps=0, passes=0)

    def must_test_again():
        test = LoopTest(sys._getframe())
        model.steps += 1
        return test.has_changed()

    while model.passes < 1:
        assert not must_test_again()
        model.passes += 1
    while model.steps < 2:
        for _ in range(1):
            assert not must_test_again()
    while model.steps < 3:
        assert must_test_again()
