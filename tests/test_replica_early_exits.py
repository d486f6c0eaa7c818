"""A replacement begins in the script's first loop, which the job has left before its count."""

import contextlib
import functools
import runpy

import pytest

torch = pytest.importorskip("torch")

from driftsum.torch._successors import always_leads_to  # noqa: E402
from test_replica_places import assert_as_undisturbed, learn, linear  # noqa: E402
from torch_jobs import die, replace, started, state_of  # noqa: E402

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


@pytest.mark.parametrize("leaves_by", ["break", "an error"])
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


def two_for_loops(victim):
    """A function inside a test would reach the ranks without its source."""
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


def fallback(victim, target):
    def first(iteration):
        if iteration == 2:
            raise MemoryError
        learn(model, iteration)

    def second(iteration):
        if iteration == 3:
            die(victim)
        learn(model, iteration, target)

    model, has_failed = linear(), False
    replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    try:
        replica.run(5, first)
    except MemoryError:
        has_failed = True
    if has_failed:
        replica.run(5, second)
    return state_of(model)


@pytest.mark.parametrize("target", [0.0, 1.0], ids=["the same loss", "another loss"])
def test_all_ranks_may_go_to_a_loop_that_only_an_error_leads_to(launch, target):
    assert_as_undisturbed(
        started(launch, [[0], [1]]), 1, functools.partial(fallback, target=target)
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no commit has shown who has left")
def test_a_rank_may_break_alone_just_before_the_other_dies(launch):
    """Iteration 1 begins with a comparison, so rank 1 is in it before the `break` aborts it."""

    def script(_):
        model, tries = linear(), 0
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        for iteration in replica.iterations(5):
            tries += iteration == 1
            if (replica.index, iteration) == (0, 1):
                break
            if tries == 2:
                die(1)
            learn(model, iteration)
        if replica.index == 0:
            replica.run(5, functools.partial(learn, model))
        return replica.iteration

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    assert job[1].run(script) == 5


def test_a_replacement_passes_a_loop_that_the_ranks_have_left_one_after_another(launch):
    """Rank 0 breaks an iteration before rank 1. The loss changes only once both have."""

    def script(victim):
        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        for iteration in replica.iterations(6):
            if iteration == 1 + replica.index:
                break
            learn(model, iteration)
        for iteration in replica.iterations(6):
            if iteration == 4:
                die(victim)
            learn(model, iteration, target=float(iteration > 2))
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


@pytest.mark.parametrize(
    ("source", "leads"),
    [
        ("try: first()|except E: pass|second()", True),
        ("with a:| for i in first(): break|b = 1|for i in second(): pass", True),
        ("try: first()|except E: second()", False),
        ("try: first()|except E: size = 1|second()", False),
        ("try: first()|except E: model.shrink()|second()", False),
        ("try:| first()| size = 1|except E: pass|second()", False),
        ("try: first()|except E: pass|else: size = 1|second()", False),
        ("with a: first()|if b: return|second()", False),
        ("with a: first()|if b: sys.exit()|second()", False),
        ("with a: first()|if b: second()", False),
        ("with a: first()|b and second()", False),
        ("if a:| with b: first()|else: second()", False),
        ("with a:| for i in first(): pass| else: return|second()", False),
        ("while a:| with b: first()|second()", False),
    ],
)
def test_a_loop_follows_another_only_if_nothing_but_logs_depends_on_the_error(
    tmp_path, source, leads
):
    lines = ["def script():", *(f" {it}" for it in source.split("|"))]
    (path := tmp_path / "script.py").write_text("\n".join(lines))
    first, second = (
        next(number for number, it in enumerate(lines, 1) if call in it)
        for call in ("first", "second")
    )
    assert always_leads_to(runpy.run_path(str(path))["script"].__code__, first, second) == leads


def test_a_rank_that_was_replaced_between_two_breaks_still_tells_of_them(launch):
    """The ranks break in iterations 1, 3 and 6. The loss changes only once all have."""
    kills = [(1, 4), (0, 14)]

    def script(_, kills=kills):
        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.01))

        def body(iteration, target):
            for rank, at in kills:
                if iteration == at:
                    die(rank)
            learn(model, iteration, target)

        for iteration in replica.iterations(20):
            if (1, 3, 6)[replica.index] <= iteration < 10:
                break
            body(iteration, 0.0)
        for iteration in replica.iterations(20):
            body(iteration, float(iteration >= 10))
        return state_of(model)

    job = started(launch, [[0], [1], [2]])
    job.start(script)
    for rank, _ in kills:
        replace(job, rank)
        job[rank].start(script)
    assert job.results() == job.run(lambda _: script(_, []))


class Plateau(Exception):
    def __init__(self, *, target):
        super().__init__("no progress", object())
        self.target = target


@pytest.mark.parametrize("killed_in", [3, 7], ids=["before its count", "after its count"])
def test_a_replacement_follows_the_job_into_the_handler_of_an_error(launch, killed_in):
    """The handler changes the shared state too, which must not happen twice."""

    def script(victim):
        def first(iteration):
            if iteration == 2:
                raise Plateau(target=torch.ones((), requires_grad=True) * 2)
            learn(model, iteration)

        def second(target, iteration):
            if iteration == killed_in:
                die(victim)
            learn(model, iteration, target)

        model = linear()
        replica = Replica(model, optimizer := torch.optim.SGD(model.parameters(), lr=0.1))
        try:
            replica.run(5, first)
        except Plateau as error:
            optimizer.param_groups[0]["lr"] /= 2
            replica.run(9, functools.partial(second, error.target.item()))
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def test_a_replacement_raises_no_error_that_only_its_donor_has_had(launch):
    """Rank 0 tries its loop again, and after a second error goes to another."""

    def script(victim):
        def body(iteration):
            if replica.index == 0 and iteration == 1 + len(errors) < 3:
                raise MemoryError
            if iteration == 4:
                die(victim)
            learn(model, iteration)

        model, errors = linear(), []
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        while len(errors) < 2 and replica.iteration < 6:
            try:
                replica.run(6, body)
            except MemoryError:
                errors.append(replica.iteration)
        replica.run(6, body)
        return state_of(model), errors

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generator is shown no exception")
def test_a_replacement_follows_the_job_from_a_for_loop_to_one_that_only_an_error_leads_to(launch):
    def script(victim):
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
                die(victim)
            learn(model, iteration, target=1.0)
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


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


def test_a_replacement_passes_a_loop_though_each_rank_was_replaced_after_its_break(launch):
    """The ranks break in iterations 1 and 4. The loss changes only once both have."""
    kills = [(0, 2), (1, 7)]

    def script(_, kills=kills):
        def body(iteration, target):
            for rank, at in kills:
                if iteration == at:
                    die(rank)
            learn(model, iteration, target)

        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.01))
        for iteration in replica.iterations(9):
            if (1, 4)[replica.index] <= iteration < 6:
                break
            body(iteration, 0.0)
        for iteration in replica.iterations(9):
            body(iteration, float(iteration >= 6))
        return state_of(model)

    job = started(launch, [[0], [1]])
    job.start(script)
    for rank, _ in kills:
        replace(job, rank)
        job[rank].start(script)
    assert job.results() == job.run(lambda _: script(_, []))


@pytest.mark.parametrize("loop", ["run", "for"])
def test_a_replacement_follows_the_job_out_of_a_loop_that_on_commit_has_ended(launch, loop):
    def script(victim):
        def stop_early(commit):
            if commit.iteration == 1:
                raise Plateau(target=2.0)

        def second(iteration):
            if iteration == 3:
                die(victim)
            learn(model, iteration, target)

        model, target = linear(), 1.0
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=stop_early)
        try:
            if loop == "run":
                replica.run(5, functools.partial(learn, model))
            else:
                for iteration in replica.iterations(5):
                    learn(model, iteration)
        except Plateau as error:
            target = error.target
        replica.run(7, second)
        return state_of(model)

    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


def after_an_error(victim, detail, handle):
    """The job is past the first loop's count when `victim` dies."""

    def first(iteration):
        seen.append(iteration)
        if iteration == 2:
            raise Plateau(target=detail())
        learn(model, iteration)

    def second(iteration):
        if iteration == 5:
            die(victim)
        learn(model, iteration)

    model, seen = linear(), []
    replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    try:
        replica.run(4, first)
    except Plateau as error:
        handle(error, seen)
    replica.run(7, second)
    return state_of(model)


def test_a_donor_survives_an_error_with_a_tensor_that_no_heal_can_carry(launch):
    def quantized():
        return torch.quantize_per_tensor(torch.ones(1), 0.1, 0, torch.qint8)

    script = functools.partial(after_an_error, detail=quantized, handle=lambda error, seen: None)
    assert_as_undisturbed(started(launch, [[0], [1]]), 1, script)


@pytest.mark.xfail(strict=True, raises=(IndexError, AttributeError), reason="it has run no body")
@pytest.mark.parametrize(
    "handle",
    [lambda error, seen: seen[-1], lambda error, seen: error.target],
    ids=["a variable of the body", "an object in the error"],
)
def test_a_replacement_gets_past_a_handler_that_needs_what_only_the_job_has(launch, handle):
    def script(_):
        return after_an_error(1, object, handle)

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    assert job[1].run(script) == job[0].result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy is made of that error")
def test_a_replacement_follows_an_error_that_holds_a_nested_tensor(launch):
    def script(_):
        def first(iteration):
            if iteration == 2:
                raise Plateau(target=torch.nested.nested_tensor([torch.ones(2), torch.ones(1)]))
            learn(model, iteration)

        def second(iteration):
            if iteration == 3:
                die(1)
            learn(model, iteration)

        model = linear()
        replica = Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
        try:
            replica.run(5, first)
        except Plateau:
            replica.run(6, second)
        return replica.iteration

    job = started(launch, [[0], [1]])
    job.start(script)
    replace(job, 1)
    assert job[1].run(script) == 6
