"""A job that resumes goes on from the right place, and reads what the plain framework would."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import AWAITS_CHECKPOINT, script, warm_frameworks  # noqa: F401

training = functools.partial(script, "resumes_script")


@pytest.mark.parametrize(
    "phases, place, steps_left",
    [((3,), "epoch end 3", 6), ((3,), "gradients 4", 5), ((1, 3), "epoch end 9", 3)],
    ids=["an epoch's draws", "a save amid a step", "a second phase"],
)
def test_accelerate_resumes_to_the_same_weights(launch, tmp_path, phases, place, steps_left):
    first = scripts.run(launch, tmp_path / "first", training(phases=phases, saves_at=place))
    again = training(phases=phases, resume=str(tmp_path / "first/checkpoints/checkpoint_0"))
    resumed = scripts.run(launch, tmp_path / "again", again).results[0]
    assert resumed["weights"] == first.results[0]["weights"] and len(resumed["seen"]) == steps_left


def test_a_save_between_two_breaks_resumes_inside_its_epoch(launch, tmp_path):
    scripts.run(launch, tmp_path / "first", training(habit="pauses", saves_at="epoch end 4"))
    again = training(resume=str(tmp_path / "first/checkpoints/checkpoint_0"))
    assert len(scripts.run(launch, tmp_path / "again", again).results[0]["seen"]) == 5


def test_a_fresh_start_leaves_numbered_checkpoints_alone(launch, tmp_path):
    saves = functools.partial(training, folder=str(tmp_path))
    scripts.run(launch, tmp_path / "first", saves(saves_at="epoch end 9"))
    before = (file := tmp_path / "checkpoints/checkpoint_0/model.safetensors").read_bytes()
    outcome = scripts.run(launch, tmp_path / "again", saves(saves_at="epoch end 3"), restarts=0)
    assert file.read_bytes() == before and "already exists" in outcome.errors[0]


def test_a_replacement_may_preview_and_draw_at_its_epochs_start(launch, tmp_path):
    trains, kills = training(phases=(1, 2), habit="previews"), [(0, "gradients 4")]
    assert not scripts.assert_same_with_kills(
        launch, tmp_path, lambda: trains()["weights"], kills
    ).errors


@pytest.mark.parametrize("rows", [13, 17])
def test_a_streams_last_round_is_plain_accelerates(launch, tmp_path, rows):
    ours, plain = (
        scripts.run(launch, tmp_path / str(it), training(phases=[1], stream=rows, is_plain=it), 3)
        for it in (False, True)
    )
    assert [it["seen"] for it in ours.results] == [it["seen"] for it in plain.results]


def lose_all_and_resume(launch, folder, module, saved, lost, ranks, **options):
    settings = {"checkpoints": folder / "job/saved", "checkpoint_every": 0.001}
    trains, kills = script(module, [(0, saved, AWAITS_CHECKPOINT)]), [(0, lost)]
    scripts.run(launch, folder / "job", trains, 1, kills, restarts=0, **settings)
    outcome = scripts.run(launch, folder / "again", script(module, **options), ranks, **settings)
    assert not outcome.errors
    return outcome.results[0]


def test_a_resumed_trainer_takes_a_greater_number_of_epochs(launch, tmp_path):
    points = "trainer_script", "step_end 4", "step_end 5"
    result = lose_all_and_resume(launch, tmp_path, *points, ranks=1, num_train_epochs=4)
    assert result["history"][-1]["epoch"] == 4


def test_the_trainer_resumes_on_more_ranks(launch, tmp_path):
    points = "trainer_script", "step_end 6", "step_end 7"
    assert lose_all_and_resume(launch, tmp_path, *points, ranks=3)["history"][-1]["epoch"] == 3


def test_lightning_resumes_on_more_ranks(launch, tmp_path):
    points = "lightning_script", "gradients 6", "gradients 7"
    rows = lose_all_and_resume(launch, tmp_path, *points, ranks=3)["rows"]
    assert [it["epoch"] for it in rows if "loss_step" in it][-7:] == [0, 1, 1, 1, 2, 2, 2]
