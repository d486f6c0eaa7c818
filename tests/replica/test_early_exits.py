"""A loop that ends before its count: by all ranks' `break`, or by an exception."""

import contextlib
import functools

import pytest

torch = pytest.importorskip("torch")

from harness import HANG_SECONDS  # noqa: E402
from test_replacements import assert_as_undisturbed, learn, linear  # noqa: E402
from torch_jobs import die, replace, started, state_of  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


class Converged(Exception):
    pass


def two_for_loops(victim):
    """To a `for` loop's iterator, an exception is a `break`."""
    model = linear()
    replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    try:
        for iteration in replica.iterations(9):
            if iteration == 2:
                raise Converged
            learn(model, iteration)
    except Converged:
        print("converged")
    for iteration in replica.iterations(5):
        if iteration == 3:
            die(victim)
        learn(model, iteration, target=1.0)
    return state_of(model)


def test_a_replacement_passes_a_for_loop_that_an_error_has_ended(launch):
    assert_as_undisturbed(started(launch, [[0], [1]]), 1, two_for_loops)


def test_a_replacement_passes_a_loop_that_all_have_only_just_left(launch):
    """No commit has followed the `break`. Its test is a call of all, which one can't repeat."""

    def script(victim):
        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        for iteration in replica.iterations(5):
            is_over = torch.tensor(float((replica.index, iteration) == (0, 2)))
            torch.distributed.all_reduce(is_over, torch.distributed.ReduceOp.MAX)
            if is_over:
                break
            learn(model, iteration)
        die(victim)
        replica.run(5, functools.partial(learn, model, target=1.0))
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def test_a_rank_may_try_its_loop_again_after_an_error_of_its_own(launch):
    def script(victim):
        def body(iteration):
            if replica.index == 0 and iteration == 1 + len(errors) < 3:
                raise MemoryError
            if iteration == 4:
                die(victim)
            learn(model, iteration)

        model, errors = linear(), []
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        while replica.iteration < 6:
            try:
                replica.run(6, body)
            except MemoryError:
                errors.append(replica.iteration)
        return state_of(model), errors

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def after_an_error(source, then):
    def fail(place, iteration):
        if (place, iteration) == (source, 2):
            raise Converged

    model = linear()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = Replica(model, optimizer, on_commit=lambda _: fail("on_commit", replica.iteration))
    try:
        if source == "for":
            for iteration in replica.iterations(5):
                fail("for", iteration)
        else:
            replica.run(5, functools.partial(fail, "run"))
    except Converged:
        if then == "waits":
            return replica.wait_for_all(HANG_SECONDS), replica.iteration
        if then == "trains in the handler":
            replica.run(7, functools.partial(learn, model))
    replica.run(7, functools.partial(learn, model))
    return [], replica.iteration


@pytest.mark.parametrize(
    ("source", "then"),
    [
        *((it, "trains in the handler") for it in ("for", "run", "on_commit")),
        *((it, "trains after the handler") for it in ("run", "on_commit")),
    ],
)
@pytest.mark.parametrize("replacements", [True, False])
def test_an_exception_may_lead_to_another_loop_only_if_no_rank_is_ever_replaced(
    launch, source, then, replacements
):
    job = started(launch, [[0], [1]], replacements=replacements)
    job.start(lambda _: after_an_error(source, then))
    for rank in job:
        if replacements:
            rank.error(driftsum.ConfigError, "an exception has led from one loop to another")
        else:
            assert rank.result() == ([], 7)


@pytest.mark.parametrize("source", ["for", "run", "on_commit"])
def test_a_script_may_wait_for_all_after_an_exception(launch, source):
    job = started(launch, [[0], [1]], replacements=True)
    assert job.run(lambda _: after_an_error(source, "waits")) == [([], 2)] * 2


@pytest.mark.parametrize("loop", ["for", "run"])
def test_a_rank_that_leaves_alone_is_refused_and_the_others_go_on(launch, loop):
    def script(_):
        def body(iteration):
            if (replica.index, iteration) == (2, 2):
                raise MemoryError
            learn(model, iteration)

        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        with contextlib.suppress(MemoryError):
            if loop == "run":
                replica.run(5, body)
            else:
                for iteration in replica.iterations(5):
                    body(iteration)
        return replica.wait_for_all(0), replica.iteration

    job = started(launch, max_missing=1)
    job.start(script)
    job[2].error(driftsum.ConfigError, "has left a loop early, and others have stayed")
    job[2].kill()
    assert job.results([0, 1]) == [([2], 5)] * 2


def test_ranks_in_different_loops_commit_nothing(launch):
    def script(_):
        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        with pytest.raises(driftsum.ConfigError, match="others are in another loop"):
            replica.run(5, functools.partial(learn, model), name=f"phase {replica.index}")
        return replica.iteration

    assert started(launch, [[0], [1]]).run(script) == [0, 0]


def test_a_replacement_that_skips_a_loop_which_only_an_error_led_to_is_refused(launch):
    """It has not had the error. It must not take its untrained model for the job's."""

    def script(_):
        model, has_failed = linear(), False
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        try:
            for iteration in replica.iterations(5):
                if iteration == 2:
                    raise Converged
                learn(model, iteration)
        except Converged:
            has_failed = True
        for iteration in replica.iterations(5) if has_failed else ():
            if iteration == 3:
                die(1)
            learn(model, iteration, target=1.0)
        return replica.wait_for_all(HANG_SECONDS)

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    job[1].start(script)
    job[1].error(driftsum.ConfigError, "never was there")
