"""The extra wait of a loop that counts by its state must do a right script no harm.

The loops are at the top level, since a nested function reaches its rank without its source.
"""

import contextlib
import sys
import threading

import numpy as np
import pytest
from test_late_update_catching_up import SlowVote
from test_late_update_passes import LateVote

import driftsum


class Model:
    def __init__(self):
        self.steps = 0

    def update(self):
        self.steps += 1


@pytest.fixture
def run(launch):
    return launch([[0]], replica_size=1)[0].run


def leave_the_job_in_the_handler(comm):
    model, stop = Model(), threading.Event()
    while model.steps < 3 and not stop.is_set():
        try:
            with comm.iteration(model.update) as it:
                it._attempt = LateVote(it._attempt)
        except driftsum.Timeout:
            comm.abort()
            stop.set()
    return model.steps, sys.gettrace()


def test_a_loop_whose_handler_has_left_the_job_ends_without_an_error(run):
    assert run(leave_the_job_in_the_handler) == (0, None)


def outlast_a_cut_in_a_generator(comm):
    model = Model()

    def passes():
        while model.steps < 3:
            with contextlib.suppress(driftsum.NoQuorum), comm.iteration(model.update) as it:
                if it.number == 1:
                    it._attempt = SlowVote(it._attempt, driftsum.NoQuorum, driftsum.NoQuorum)
            yield

    list(passes())
    return model.steps


def test_an_extra_wait_that_finds_no_quorum_raises_nothing(run):
    assert run(outlast_a_cut_in_a_generator) == 3


def stop_by_an_event(comm, error):
    """Gives how many waits the loop has made."""
    model, stop = Model(), threading.Event()
    while model.steps < 3 and not stop.is_set():
        try:
            with comm.iteration(model.update) as it:
                it._attempt = vote = SlowVote(it._attempt, error, driftsum.Timeout)
        except error:
            stop.set()
    return 2 - len(vote.errors)


def test_no_wait_follows_one_that_ctrl_c_has_ended(run):
    assert run(lambda comm: stop_by_an_event(comm, KeyboardInterrupt)) == 1


def save_after_each_pass(comm):
    steps, weight, saved = 0, 0, set()

    def update():
        nonlocal steps, weight
        steps += 1
        if steps == 2:
            raise MemoryError
        weight += 1

    with pytest.raises(MemoryError):
        while steps < 3:
            with contextlib.suppress(driftsum.Timeout), comm.iteration(update) as it:
                if it.number == 1:
                    it._attempt = LateVote(it._attempt)
            saved.add((steps, weight))
    return saved


def test_no_line_sees_half_an_update(run):
    assert run(save_after_each_pass) == {(1, 1)}


def save_what_the_handler_has_copied(comm):
    weights, saved = np.zeros(1), []
    while weights[0] < 3:
        copy = None
        try:
            with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
                if it.number == 1:
                    it._attempt = LateVote(it._attempt)
        except driftsum.Timeout:
            copy = weights.tolist()
        if copy:
            saved.append((copy, comm.committed))
    return saved


def test_a_copy_that_the_handler_has_made_is_saved_with_its_own_count(run):
    assert run(save_what_the_handler_has_copied) == [([1], 1)]


def scale_for_a_while(comm):
    """Like a tensor, a `bytearray` can't be put back."""
    weights, scale = [], bytearray([1])
    while len(weights) < 3:
        scale[0] = 1
        try:
            with comm.iteration(lambda: weights.append(scale[0])) as it:
                if it.number == 1:
                    it._attempt = VoteThatStands(it._attempt)
        except driftsum.Timeout:
            scale[0] = 0
    return weights


class VoteThatStands(LateVote):
    def abort(self, cause):
        """The other ranks have committed already."""


def test_a_change_that_the_loop_undoes_before_its_next_block_costs_no_state(run):
    assert run(scale_for_a_while) == [1, 1, 1]


def note_where_update_runs(comm):
    is_in_a_trace_function = []

    def update():
        # Python calls no profiler there.
        events = []
        sys.setprofile(lambda *_: events.append(None))
        sys.setprofile(None)
        is_in_a_trace_function.append(not events)

    while len(is_in_a_trace_function) < 2:
        with contextlib.suppress(driftsum.Timeout), comm.iteration(update) as it:
            if it.number == 1:
                it._attempt = LateVote(it._attempt)
    return is_in_a_trace_function


def test_update_does_not_run_as_part_of_a_trace_function(run):
    """From Python 3.12, `torch.compile` does nothing there, which may change the bits."""
    assert run(note_where_update_runs) == [False, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a call in a test may have effects")
def test_a_loop_that_gives_up_by_an_event_does_not_wait_again(run):
    assert run(lambda comm: stop_by_an_event(comm, driftsum.Timeout)) == 1
