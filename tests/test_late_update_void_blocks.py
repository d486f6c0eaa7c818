"""A block is void only if the loop, on time, would have ended before it.

The loops are at the top level, since a nested function reaches its rank without its source.
"""

import contextlib
import functools
import itertools
from types import SimpleNamespace

import pytest
from test_late_update_passes import LateVote, pull_batches, train

import driftsum


def add_the_passes(attempt, updates):
    passes = 0
    while passes + len(updates) < 7:
        passes += 1
        attempt("abcde"[passes - 1])


def add_what_a_function_counts(attempt, updates):
    taken = []

    def take():
        taken.append("abcde"[len(taken)])
        return taken[-1]

    while len(taken) + len(updates) < 7:
        attempt(take())


def raise_a_flag_for_the_block(attempt, updates):
    batches, is_busy = iter("abcde"), False
    while len(updates) + is_busy < 4:
        is_busy = True
        attempt(next(batches))
        is_busy = False


def extend_the_budget(attempt, updates):
    batches, budget = iter("abcde"), 2
    while len(updates) < budget:
        attempt(next(batches))
        if len(updates) >= 2:
            budget = 4


def look_after_every_other_pass(attempt, updates):
    batches = iter("abcde")
    while True:
        attempt(batch := next(batches))
        if batch in "ac":
            continue
        if len(updates) >= 3:
            break


def make_a_pass_in_each_epoch(attempt, updates):
    for batch in "abcd":
        while True:
            attempt(batch)
            if len(updates) >= 3:
                break
            break


def pair_in_a_comprehension(attempt, updates):
    while len(updates) < 3:
        [attempt(batch) for batch in ("cd" if updates else "ab")]


def pair_by_map(attempt, updates):
    while len(updates) < 3:
        list(map(attempt, "cd" if updates else "ab"))


def pair_on_one_line(attempt, updates):
    while len(updates) < 3:
        first, second = "cd" if updates else "ab"
        _ = attempt(first), attempt(second)


def pair_without_source(attempt, updates):
    scope = {}
    exec("def each(attempt, batches):\n for it in batches: attempt(it)", scope)
    while len(updates) < 3:
        scope["each"](attempt, "cd" if updates else "ab")


class Countdown:
    def __init__(self):
        self.reads = itertools.count()

    @property
    def left(self):
        return 4 - next(self.reads)


def read_a_property_with_effects(attempt, updates):
    batches, countdown = iter("abcde"), Countdown()
    while countdown.left > 0:
        attempt(next(batches))


def share_batches_among_epochs(attempt, updates):
    batches = iter("abcde")
    for end in (2, 4):
        while len(updates) < end:
            attempt(next(batches))


def share_batches_with_a_second_loop(attempt, updates):
    batches = iter("abcde")
    while len(updates) < 2:
        attempt(next(batches))
    while len(updates) < 4:
        attempt(next(batches))


def share_batches_among_calls(attempt, updates):
    def train_until(end, batches):
        while len(updates) < end:
            attempt(next(batches))

    train_until(2, batches := iter("abcde"))
    train_until(4, batches)


def share_batches_behind_a_function(attempt, updates):
    def train_until(end):
        while len(updates) < end:
            attempt(take())

    take = iter("abcde").__next__
    train_until(2)
    train_until(4)


def end_after_two_blocks(attempt, updates):
    while len(updates) < 4:
        attempt("ace"[(len(updates) + 1) // 2])
        attempt("bdf"[len(updates) // 2])


def known_issue(loop, late, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(loop, late, marks=mark)


@pytest.mark.parametrize(
    ("loop", "late"),
    [
        (add_the_passes, "c"),
        (add_what_a_function_counts, "c"),
        (raise_a_flag_for_the_block, "c"),
        (extend_the_budget, "b"),
        (look_after_every_other_pass, "c"),
        (make_a_pass_in_each_epoch, "c"),
        (pair_in_a_comprehension, "c"),
        (pair_by_map, "c"),
        (pair_on_one_line, "c"),
        (pair_without_source, "c"),
        (read_a_property_with_effects, "b"),
        (share_batches_among_epochs, "b"),
        (share_batches_with_a_second_loop, "b"),
        (share_batches_among_calls, "b"),
        (share_batches_behind_a_function, "b"),
        (end_after_two_blocks, "d"),
    ],
)
def test_a_loop_applies_the_batches_that_it_would_apply_on_time(launch, loop, late):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: train(comm, loop, late)) == "abcd"


def stop_during_the_wait(comm):
    """As by a signal's handler. The other ranks have begun that pass, and need this one."""
    updates, run = [], SimpleNamespace(must_stop=False)

    class Interrupted(LateVote):
        def commit(self, update):
            run.must_stop = self.has_waited
            return super().commit(update)

    while not run.must_stop:
        with contextlib.suppress(driftsum.Timeout), comm.iteration(lambda: updates.append(0)) as it:
            if it.number == 0:
                it._attempt = Interrupted(it._attempt)
    return len(updates)


def test_a_flag_that_is_set_during_the_wait_costs_no_pass(launch):
    assert launch([[0]], replica_size=1)[0].run(stop_during_the_wait) == 2


def test_a_loop_is_not_judged_by_a_file_that_was_edited_after_its_start(launch, tmp_path):
    source = "def loop(attempt, updates):\n batches = iter('abcde')\n while len(updates) < {}:\n"
    source += "  attempt(next(batches))\n"
    (script := tmp_path / "script.py").write_text(source.format(2))

    def rank(comm):
        exec(compile(source.format(4), str(script), "exec"), scope := {})
        return train(comm, scope["loop"], "b")

    assert launch([[0]], replica_size=1)[0].run(rank) == "abcd"


def train_with_agree(comm):
    comm.iteration = functools.partial(comm.iteration, agree=lambda _: None)
    return train(comm, pull_batches, "d")


def test_a_loop_with_agree_makes_no_iteration_past_its_end(launch):
    assert launch([[0]], replica_size=1)[0].run(train_with_agree) == "abcd"
