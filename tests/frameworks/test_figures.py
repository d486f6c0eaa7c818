"""Under Lightning a logged figure is an undisturbed run's, or no weight can depend on it."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401

training = functools.partial(script, "figures_script")
run = functools.partial(scripts.run, ranks=3)
# Each figure that is logged after the optimizer's step, and a kill that takes a part of it.
LATE = {
    "of_the_step": "before the log 7",
    "of_all_steps": "before the log 7",
    "unsynced": "before the log 7",
    "of_the_epoch": "epoch end 10",
}


def test_a_kill_in_a_body_changes_no_figure(launch, tmp_path):
    trains, kills = training(steers_by=[*LATE, "loss", "metric"]), [(1, "body 3"), (0, "body 7")]
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, kills, ranks=3).errors


def test_nor_does_a_kill_in_a_hook(launch, tmp_path):
    trains = training(steers_by=[*LATE, "loss", "metric"])
    kills = [(0, "before the log 2"), (2, "before the log 5"), (1, "epoch end 10")]
    assert not scripts.assert_same_with_kills(launch, tmp_path, trains, kills, ranks=3).errors


def test_a_figure_that_lacks_a_part_is_logged_as_nan_and_training_goes_on(launch, tmp_path):
    trains = training(steers_by=["loss", "metric"], may_repeat=False)
    kills = [(0, "before the log 2"), (1, "epoch end 10")]
    weights, best, voids = run(launch, tmp_path / "calm", trains).results[0]
    outcome = run(launch, tmp_path / "job", trains, kills=kills)
    assert not voids and not outcome.errors
    voids = {("of_the_step", 1), ("of_all_steps", 0), ("unsynced", 0), ("of_the_epoch", 1)}
    assert outcome.results == [(weights, best, voids)] * 3


@pytest.mark.parametrize(
    "name, read",
    [*((it, "itself") for it in LATE), ("of_the_epoch", "items"), ("of_the_epoch", "copy")],
)
def test_asking_for_such_a_figure_raises(launch, tmp_path, name, read):
    trains = training(steers_by=[name], read=read, may_repeat=False)
    outcome = run(launch, tmp_path / "job", trains, kills=[(1, LATE[name])], restarts=1)
    assert outcome.results == [None] * 3
    assert any(it.startswith(f'Incomplete: "{name}" was logged') for it in outcome.errors)


def test_it_still_raises_after_a_heal_and_in_the_replacement(launch, tmp_path):
    trains = training(steers_by=["loss"], read="noting refusals", may_repeat=False)
    assert not run(launch, tmp_path / "job", trains, kills=[(1, "before the log 7")]).errors
    names = ("of_all_steps", "unsynced")
    expected = {f"refused {rank} {name}" for rank in range(3) for name in names}
    assert {it.name for it in tmp_path.glob("job/refused *")} == expected


@pytest.mark.parametrize("name", ["of_the_step", "of_the_epoch"])
def test_monitoring_one_is_refused_before_any_fault(launch, tmp_path, name):
    outcome = run(launch, tmp_path / "job", training(monitor=name), ranks=1, restarts=0)
    assert "ConfigError" in outcome.errors[0] and "in training_step" in outcome.errors[0]
