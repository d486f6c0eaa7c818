"""A `while` whose late `update` doesn't end it must lose no pass, as its peers lose none.

The loops are at the top level, since a nested function reaches its rank without its source.
"""

import contextlib
import functools
import time

import pytest

import driftsum


def pull_batches(attempt, updates):
    batches = iter("abcde")
    while len(updates) < 4:
        attempt(next(batches))


def count_passes_too(attempt, updates):
    passes = 0
    while passes < 4 and len(updates) < 100:
        passes += 1
        attempt("abcd"[passes - 1])


def break_after_the_block(attempt, updates):
    batches = iter("abcde")
    while True:
        attempt(next(batches))
        if len(updates) >= 4:
            break


def alternate_two_blocks(attempt, updates):
    while len(updates) < 3:
        attempt("ac"[len(updates) > 0])
        attempt("bd"[len(updates) > 1])


def watch_the_clock_too(attempt, updates):
    batches = iter("abcde")
    while time.monotonic() > 0 and len(updates) < 4:
        attempt(next(batches))


def call_a_method(attempt, updates):
    batches = iter("abcde")
    while not updates.count("d"):
        attempt(next(batches))


class LateVote:
    """The first wait for the outcome runs out, before the vote is sent."""

    def __init__(self, attempt):
        self.attempt, self.has_waited = attempt, False

    def __getattr__(self, name):
        return getattr(self.attempt, name)

    def commit(self, update):
        if not self.has_waited:
            self.has_waited = True
            raise driftsum.Timeout("the outcome is late")
        return self.attempt.commit(update)


def train(comm, loop, late):
    """Gives the batches that were applied. The update with the batch `late` is late."""
    updates = []

    def attempt(batch):
        try:
            with comm.iteration(functools.partial(updates.append, batch)) as it:
                comm.barrier()
                if batch == late:
                    it._attempt = LateVote(it._attempt)
        except driftsum.Timeout:
            assert batch == late

    loop(attempt, updates)
    return "".join(updates)


@pytest.mark.parametrize(
    ("loop", "late"),
    [
        (pull_batches, "b"),
        (pull_batches, "d"),
        (count_passes_too, "c"),
        (break_after_the_block, "b"),
        (break_after_the_block, "d"),
        (alternate_two_blocks, "c"),
        (watch_the_clock_too, "d"),
        (call_a_method, "b"),
        (call_a_method, "d"),
    ],
)
def test_a_loop_makes_the_updates_that_it_would_make_on_time(launch, loop, late):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: train(comm, loop, late)) == "abcd"


def look_up_each_batch(comm):
    updates = []
    while len(updates) < 2:
        with contextlib.suppress(driftsum.Timeout), comm.iteration(lambda: updates.append(0)) as it:
            if "ab"[it.number] == "b":
                it._attempt = LateVote(it._attempt)
    return len(updates)


def test_a_body_past_the_loops_end_may_fail_in_any_way(launch):
    """So does DDP's, which turns `Aborted` into a `RuntimeError`."""
    assert launch([[0]], replica_size=1)[0].run(look_up_each_batch) == 2


def break_out_of_a_for(attempt, updates):
    for batch in "abcde":
        if len(updates) >= 4:
            break
        attempt(batch)


def test_a_for_that_ends_by_break_makes_no_iteration_past_its_end(launch):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: train(comm, break_out_of_a_for, "d")) == "abcd"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its test can't be looked at")
def test_a_loop_without_source_makes_no_iteration_past_its_end(launch):
    def rank(comm):
        code = pull_batches.__code__.replace(co_filename="<string>")
        return train(comm, type(pull_batches)(code, globals()), "d")

    assert launch([[0]], replica_size=1)[0].run(rank) == "abcd"
