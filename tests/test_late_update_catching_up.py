"""A loop that counts by its state gets its late `update` as soon as it has handled the `Timeout`.

The loops are at the top level, since a nested function reaches its rank without its source.
"""

import asyncio
import contextlib
import functools
import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import test_late_update_passes as passes
import test_late_update_void_blocks as void_blocks
from test_late_update_passes import LateVote, train

import driftsum


def pop_from_a_shared_list(attempt, updates):
    def train_until(end, batches):
        while len(updates) < end:
            attempt(batches.pop(0))

    train_until(2, batches := list("abcde"))
    train_until(4, batches)


def derive_the_batch_from_the_state(attempt, updates):
    while len(updates) < 4:
        attempt("abcde"[len(updates)])


def go_on_to_another_loop(attempt, updates):
    while len(updates) < 2:
        attempt("abb"[len(updates)])
    for batch in "cd":
        attempt(batch)


def break_after_a_line(attempt, updates):
    for batch in "abcde":
        attempt(batch)
        print("trained on", batch)
        if len(updates) >= 4:
            break


@pytest.mark.parametrize(
    ("loop", "late"),
    [
        (pop_from_a_shared_list, "b"),
        (derive_the_batch_from_the_state, "b"),
        (go_on_to_another_loop, "b"),
        (break_after_a_line, "d"),
    ],
)
def test_the_rest_of_the_loop_sees_the_update(launch, loop, late):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: (train(comm, loop, late), sys.gettrace())) == ("abcd", None)


class SlowVote(LateVote):
    """The first waits for the outcome raise `errors`."""

    def __init__(self, attempt, *errors):
        super().__init__(attempt)
        self.errors = list(errors)

    def commit(self, update):
        if self.errors:
            raise self.errors.pop(0)("the outcome is late")
        return self.attempt.commit(update)


def count_in_a_variable(comm, *errors):
    steps, caught = 0, []

    def update():
        nonlocal steps
        steps += 1

    while steps < 3:
        try:
            with comm.iteration(update) as it:
                if it.number == 1:
                    it._attempt = SlowVote(it._attempt, *errors)
        except (driftsum.Timeout, KeyboardInterrupt) as error:
            caught.append(type(error))
    return steps, comm.committed, caught, sys.gettrace()


@pytest.mark.parametrize(
    ("errors", "caught"),
    [
        ([driftsum.Timeout], [driftsum.Timeout]),
        ([driftsum.Timeout] * 2, [driftsum.Timeout]),
        ([driftsum.Timeout] * 4, [driftsum.Timeout] * 3),
        ([driftsum.Timeout, KeyboardInterrupt], [driftsum.Timeout, KeyboardInterrupt]),
    ],
)
def test_only_a_block_raises_and_each_has_a_wait_of_its_own(launch, errors, caught):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: count_in_a_variable(comm, *errors)) == (3, 3, caught, None)


def give_up_by_a_flag(comm):
    updates, has_failed = [], False
    while len(updates) < 2 and not has_failed:
        try:
            with comm.iteration(lambda: updates.append(0)) as it:
                it._attempt = LateVote(it._attempt)
        except driftsum.Timeout:
            has_failed = True
    return updates, sys.gettrace()


def give_up_by_break(comm):
    updates = []
    while len(updates) < 2:
        try:
            with comm.iteration(lambda: updates.append(0)) as it:
                it._attempt = LateVote(it._attempt)
        except driftsum.Timeout:
            break
    return updates, sys.gettrace()


@pytest.mark.parametrize("script", [give_up_by_a_flag, give_up_by_break])
def test_a_loop_that_gives_up_does_not_wait_again(launch, script):
    assert launch([[0]], replica_size=1)[0].run(script) == ([], None)


def fail_in_the_last_update(comm):
    model = SimpleNamespace(steps=0)

    def update():
        model.steps += 1
        raise ZeroDivisionError

    while model.steps < 1:
        with contextlib.suppress(driftsum.Timeout), comm.iteration(update) as it:
            it._attempt = LateVote(it._attempt)


def test_the_error_of_an_update_that_ends_the_loop_is_not_lost(launch):
    with pytest.raises(ZeroDivisionError):
        launch([[0]], replica_size=1)[0].run(fail_in_the_last_update)


def hold_a_lock(comm, loop, late):
    updates, lock = [], threading.Lock()

    def update(batch):
        updates.append(batch if lock.locked() else "unlocked")

    def attempt(batch):
        block = comm.iteration(functools.partial(update, batch))
        with contextlib.suppress(driftsum.Timeout), lock, block as it:
            if batch == late:
                it._attempt = LateVote(it._attempt)

    loop(attempt, updates)
    return "".join(updates)


@pytest.mark.parametrize(
    ("loop", "late"),
    [
        (passes.pull_batches, "b"),
        (passes.pull_batches, "d"),
        (passes.break_after_the_block, "d"),
        (passes.watch_the_clock_too, "d"),
        (void_blocks.add_what_a_function_counts, "c"),
        (void_blocks.make_a_pass_in_each_epoch, "c"),
        (void_blocks.share_batches_among_epochs, "b"),
        (void_blocks.share_batches_with_a_second_loop, "b"),
        (void_blocks.share_batches_among_calls, "b"),
        void_blocks.known_issue(void_blocks.share_batches_behind_a_function, "b", "a void pass"),
        void_blocks.known_issue(void_blocks.end_after_two_blocks, "d", "no pass is void"),
    ],
)
def test_an_update_that_may_need_a_lock_waits_for_the_next_block(launch, loop, late):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: hold_a_lock(comm, loop, late)) == "abcd"


def under_a_debugger(script):
    """Then no loop catches up, so its next block may be void."""

    def rank(comm):
        sys.settrace(trace := lambda *_: None)
        result = script(comm)
        assert sys.gettrace() is trace
        return result

    return rank


@pytest.mark.parametrize(
    ("loop", "late"),
    [
        (passes.pull_batches, "d"),
        (passes.count_passes_too, "c"),
        (passes.alternate_two_blocks, "c"),
        (passes.call_a_method, "b"),
        (void_blocks.add_the_passes, "c"),
        (void_blocks.raise_a_flag_for_the_block, "c"),
        (void_blocks.extend_the_budget, "b"),
        (void_blocks.look_after_every_other_pass, "c"),
        (void_blocks.pair_in_a_comprehension, "c"),
        (void_blocks.pair_by_map, "c"),
        (void_blocks.pair_on_one_line, "c"),
        (void_blocks.pair_without_source, "c"),
        (void_blocks.read_a_property_with_effects, "b"),
    ],
)
def test_a_debugger_keeps_its_trace_function(launch, loop, late):
    rank = under_a_debugger(lambda comm: train(comm, loop, late))
    assert launch([[0]], replica_size=1)[0].run(rank) == "abcd"


def test_a_void_body_may_fail_in_any_way(launch):
    assert launch([[0]], replica_size=1)[0].run(under_a_debugger(passes.look_up_each_batch)) == 2


def train_in_phases(comm):
    model, batches = SimpleNamespace(seen=""), list("abcde")

    def train_until(end):
        while len(model.seen) < end:
            batch = batches.pop(0)
            try:
                with comm.iteration(functools.partial(apply, batch)) as it:
                    comm.barrier()
                    if (it.number, comm.rank) == (1, 0):
                        it._attempt = LateVote(it._attempt)
            except driftsum.Timeout:
                pass

    def apply(batch):
        model.seen += batch

    train_until(2)
    # A rank that made a pass too many would keep its peer waiting here.
    comm.barrier()
    train_until(4)
    return model.seen


def test_a_late_rank_ends_each_phase_with_its_peer(launch):
    assert launch([[0], [1]], replica_size=1).run(train_in_phases) == ["abcd"] * 2


def train_in_a_generator(attempt, updates):
    def steps(end, batches):
        while len(updates) < end:
            attempt(batches.pop(0))
            yield

    batches = list("abcde")
    list(itertools.chain(steps(2, batches), steps(4, batches)))


def yield_before_the_loop_can_catch_up(attempt, updates):
    def steps():
        batches = iter("abcde")
        while len(updates) < 4:
            yield attempt(next(batches))

    list(steps())


def train_on_a_thread(attempt, updates):
    with ThreadPoolExecutor() as pool:
        pool.submit(pop_from_a_shared_list, attempt, updates).result()
        assert pool.submit(sys.gettrace).result() is None


def train_in_a_coroutine(attempt, updates):
    async def train_until(end):
        while len(updates) < end:
            attempt(batches.pop(0))
            await asyncio.sleep(0)

    batches = list("abcde")
    asyncio.run(train_until(2))
    asyncio.run(train_until(4))


@pytest.mark.parametrize("late", "bcd")
@pytest.mark.parametrize(
    "loop",
    [
        train_in_a_generator,
        yield_before_the_loop_can_catch_up,
        train_on_a_thread,
        train_in_a_coroutine,
    ],
)
def test_the_loop_may_run_anywhere(launch, loop, late):
    job = launch([[0]], replica_size=1)
    assert job[0].run(lambda comm: (train(comm, loop, late), sys.gettrace())) == ("abcd", None)


def count_on_another_thread_too(comm):
    steps = ticks = 0

    def tick():
        nonlocal ticks
        ticks += 1

    def update():
        nonlocal steps
        steps += 1
        (thread := threading.Thread(target=tick)).start()
        thread.join()

    while steps < 3:
        with contextlib.suppress(driftsum.Timeout), comm.iteration(update) as it:
            it._attempt = LateVote(it._attempt)
    return steps, ticks


def test_another_threads_write_to_a_variable_of_the_loop_stays(launch):
    assert launch([[0]], replica_size=1)[0].run(count_on_another_thread_too) == (3, 3)
