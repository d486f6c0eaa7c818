"""A replacement begins in the script's first loop, which the job has left before its count."""

import contextlib
import functools

import pytest

torch = pytest.importorskip("torch")

from test_replica import die, replace, started, state_of  # noqa: E402
from test_replica_places import assert_as_undisturbed, learn, linear  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


class Converged(Exception):
    pass


def two_phases(victim, leaves_by):
    """The first phase ends early. In the second, which has another loss, `victim` dies."""

    def first(iteration):
        if iteration == 2:
            raise Converged
        learn(model, iteration)

    def second(iteration):
        if iteration == 3:
            die(victim)
        learn(model, iteration, target=1.0)

    model = linear()
    replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    if leaves_by == "break":
        for iteration in replica.iterations(5):
            if iteration == 2:
                break
            learn(model, iteration)
    else:
        with contextlib.suppress(Converged):
            replica.run(5, first)
    replica.run(5, second)
    return state_of(model)


BY_ERROR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a rank's own")


@pytest.mark.parametrize("leaves_by", ["break", pytest.param("an error", marks=BY_ERROR)])
def test_a_replacement_passes_a_loop_that_the_job_has_left_early(launch, leaves_by):
    script = functools.partial(two_phases, leaves_by=leaves_by)
    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def test_a_rank_may_fall_back_to_another_loop_after_an_error_of_its_own(launch):
    def script(victim):
        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        try:
            for iteration in replica.iterations(5):
                if (replica.index, iteration) == (0, 1):
                    raise MemoryError
                if iteration == 3:
                    die(victim)
                learn(model, iteration)
        except MemoryError:
            for iteration in replica.iterations(5):
                learn(model, iteration)
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its donor has left the loop")
def test_a_rank_may_fall_back_to_another_loop_by_a_break_of_its_own(launch):
    def script(_):
        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        for iteration in replica.iterations(5):
            if (replica.index, iteration) == (0, 1):
                break
            if iteration == 3:
                die(1)
            learn(model, iteration)
        if replica.index == 0:
            replica.run(5, functools.partial(learn, model))
        return replica.iteration

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    assert job[1].run(script) == 5
