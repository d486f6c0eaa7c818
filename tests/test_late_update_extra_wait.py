"""The extra wait of a loop that counts by its state must do a right script no harm.

The loops are at the top level, since a nested function reaches its rank without its source.
"""

import contextlib
import fileinput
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


def step(comm, model):
    with comm.iteration(model.update) as it:
        if it.number == 1:
            it._attempt = LateVote(it._attempt)


def copy_in_a_handler(comm, model):
    try:
        step(comm, model)
    except driftsum.Timeout:
        return dict(vars(model))
    return None


def copy_after_each_block(comm, model):
    with contextlib.suppress(driftsum.Timeout):
        step(comm, model)
    return dict(vars(model))


def copy_by_a_function(comm, model):
    copy = {}
    try:
        step(comm, model)
    except driftsum.Timeout:
        copy.update(vars(model))
    return copy


def save_what_a_function_returns(comm, function):
    """Gives by how much each copy is older than the count that is saved with it."""
    model, ages = Model(), set()
    while model.steps < 3:
        copy = function(comm, model)
        if copy:
            ages.add(model.steps - copy["steps"])
    return ages


@pytest.mark.parametrize("function", [copy_in_a_handler, copy_after_each_block])
def test_a_copy_that_a_called_function_returns_is_saved_with_its_own_count(run, function):
    assert run(lambda comm: save_what_a_function_returns(comm, function)) == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any call may keep a copy")
def test_a_copy_that_only_a_call_keeps_is_saved_with_its_own_count(run):
    assert run(lambda comm: save_what_a_function_returns(comm, copy_by_a_function)) == {0}


def save_a_variable_that_the_handler_has_copied(comm):
    weight, saved = 0, []

    def update():
        nonlocal weight
        weight += 1

    while weight < 3:
        copy = None
        try:
            with comm.iteration(update) as it:
                if it.number == 1:
                    it._attempt = LateVote(it._attempt)
        except driftsum.Timeout:
            copy = weight
        if copy:
            saved.append((copy, comm.committed))
    return saved


def test_a_variable_that_the_handler_has_copied_is_saved_with_its_own_count(run):
    assert run(save_a_variable_that_the_handler_has_copied) == [(1, 1)]


def return_the_loss(comm, model):
    loss = np.ones(1)
    with contextlib.suppress(driftsum.Timeout):
        step(comm, model)
    return loss.item()


def break_by_the_count(comm):
    model = Model()
    for _ in range(9):
        return_the_loss(comm, model)
        if model.steps >= 2:
            break
    return model.steps


def test_a_function_that_returns_something_else_still_lets_its_loop_catch_up(run):
    assert run(break_by_the_count) == 2


def read_plainly(path):
    return int(path.read_text())


def read_through_a_library(path):
    return int(next(iter(fileinput.FileInput(path))))


def clear_a_file_in_the_handler(comm, path, gradient_in):
    weights = []
    comm.share_state(lambda: weights, weights.extend)
    try:
        while len(weights) < 2:
            try:
                with comm.iteration(lambda: weights.append(gradient_in(path))) as it:
                    path.write_text("1")
                    if it.number == 1:
                        it._attempt = VoteThatStands(it._attempt)
            except driftsum.Timeout:
                path.write_text("0")
    except driftsum.StateLost:
        return "lost"
    return weights


def test_a_loop_does_not_end_on_an_update_that_has_read_a_changed_file(run, tmp_path):
    outcome = run(lambda comm: clear_a_file_in_the_handler(comm, tmp_path / "g", read_plainly))
    assert outcome in ("lost", [1, 1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only running it shows the read")
def test_a_loop_does_not_end_on_an_update_whose_library_has_read_a_changed_file(run, tmp_path):
    path = tmp_path / "g"
    outcome = run(lambda comm: clear_a_file_in_the_handler(comm, path, read_through_a_library))
    assert outcome in ("lost", [1, 1])
