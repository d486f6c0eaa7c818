"""A resumed script runs the code between its past loops again, which must change nothing."""

import copy
import functools

import pytest

torch = pytest.importorskip("torch")

from scripts import finish, linear, loss, point, run  # noqa: E402

import driftsum.torch  # noqa: E402


def phases(folder, cut_at=None, waits=False):
    """Each has a frozen copy and a rate of its own, and counts from where the last one stopped."""

    def on_commit(_):
        if replica.iteration == 3:
            replica.stop()
        if replica.iteration == cut_at:
            replica.save_checkpoint(folder / "latest")
            raise InterruptedError

    def body(i):
        point(f"body {i}")
        (loss(model, i) + loss(model, i, reference.weight.sum().item())).backward()

    model = linear()[0]
    reference, optimizer = copy.deepcopy(model), torch.optim.SGD(model.parameters(), 0.1, 0.9)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    replica = driftsum.torch.Replica(
        model, optimizer, state=[reference, scheduler], update=optimizer.step, on_commit=on_commit
    )
    if (folder / "latest").exists():
        replica.load_checkpoint(folder / "latest")
    try:
        replica.run(50, body)
        for _ in range(3):
            count = replica.iteration + 4
            if waits:
                replica.wait_for_all(60)
            reference.load_state_dict(model.state_dict())
            scheduler.step()
            replica.run(count, body)
    except InterruptedError:
        return replica.iteration
    return finish(replica, model), replica.iteration, reference.weight.tolist()


@pytest.mark.parametrize(("cut_at", "waits"), [(9, False), (9, True), (11, False)])
def test_a_resumed_job_ends_as_one_that_was_never_cut(launch, tmp_path, cut_at, waits):
    whole = run(launch, tmp_path / "whole", lambda: phases(tmp_path / "none"))
    script = functools.partial(phases, tmp_path, waits=waits)
    assert run(launch, tmp_path / "cut", lambda: script(cut_at)).results == [cut_at] * 2
    rest = run(launch, tmp_path / "rest", script, kills=[(1, "body 13")])
    assert rest.results == whole.results and not rest.errors


def test_it_does_not_replace_the_checkpoints_of_its_past(launch, tmp_path):
    def script(counts):
        model, replica = linear()
        if (tmp_path / "4").exists():
            replica.load_checkpoint(tmp_path / "4")
        wrote = []
        for count in counts:
            replica.run(count, lambda i: loss(model, i).backward())
            wrote.append(replica.save_checkpoint(tmp_path / str(replica.iteration)))
        return wrote

    assert run(launch, tmp_path / "a", lambda: script([2, 4])).results[0] == [True, True]
    assert run(launch, tmp_path / "b", lambda: script([2, 4, 6])).results[0] == [False, True, True]


def assert_resumes(launch, tmp_path, script):
    """`script` takes a folder, and whether to save there and end."""
    whole = run(launch, tmp_path / "whole", lambda: script(tmp_path / "none", False))
    run(launch, tmp_path / "cut", lambda: script(tmp_path / "saved", True))
    rest = run(launch, tmp_path / "rest", lambda: script(tmp_path / "saved", False), restarts=0)
    assert None not in whole.results and rest.results == whole.results, rest.errors


@pytest.mark.parametrize(
    "fall",
    [
        0.5,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="U15's remainder")
        ),
    ],
)
def test_a_rate_that_epochs_set_and_iterations_lower_goes_on_from_the_file(launch, tmp_path, fall):
    def script(folder, is_cut):
        def update():
            optimizer.step()
            optimizer.param_groups[0]["lr"] *= 0.9

        def on_commit(_):
            if is_cut and replica.iteration == 7:
                replica.save_checkpoint(folder)

        model = linear()[0]
        optimizer = torch.optim.SGD(model.parameters())
        replica = driftsum.torch.Replica(model, optimizer, update=update, on_commit=on_commit)
        if folder.exists():
            replica.load_checkpoint(folder)
        for epoch in (1, 2, 3):
            optimizer.param_groups[0]["lr"] = 0.1 * fall**epoch
            replica.run(3 * epoch, lambda i: loss(model, i).backward())
        return finish(replica, model)

    assert_resumes(launch, tmp_path, script)


def saves_by_a_clock(later, folder, is_cut):
    model, replica = linear()
    settings = replica._optimizer.param_groups[0]
    if folder.exists():
        replica.load_checkpoint(folder)
    for epoch in (1, 2, 3):
        replica.run(3 * epoch, lambda i: loss(model, i).backward())
        settings["lr"] *= 0.5
        if is_cut and epoch == 2:
            return replica.save_checkpoint(folder)
        if later == "the weights":
            model.bias.data.mul_(0.5)
        elif later == "the rate":
            settings["lr"] *= 0.9
    return finish(replica, model)


@pytest.mark.parametrize(
    "later",
    [
        "nothing",
        pytest.param(
            "the rate",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="S4's remainder"),
        ),
    ],
)
def test_a_script_need_not_come_to_its_save_again(launch, tmp_path, later):
    assert_resumes(launch, tmp_path, functools.partial(saves_by_a_clock, later))


def test_it_is_refused_if_it_would_lose_a_later_change(launch, tmp_path):
    script = functools.partial(saves_by_a_clock, "the weights", tmp_path / "saved")
    run(launch, tmp_path / "cut", lambda: script(True))
    outcome = run(launch, tmp_path / "rest", lambda: script(False), restarts=0)
    assert outcome.results == [None] * 2 and "which that save lacks" in outcome.errors[0]
