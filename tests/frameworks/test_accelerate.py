"""`driftsum.torch.accelerate.Accelerator`, on three ranks with a tiny regression."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import OUT_FOR_GOOD, script, warm_frameworks  # noqa: F401

training = functools.partial(script, "accelerate_script")
run = functools.partial(scripts.run, ranks=3)
same_with_kills = functools.partial(scripts.assert_same_with_kills, ranks=3, restarts=9)


def test_it_trains_and_evaluates_as_plain_accelerate_does(launch, tmp_path):
    ours, plain = (
        run(launch, tmp_path / str(it), training(is_plain=it, is_random=False)).results[0]
        for it in (False, True)
    )
    assert ours["first weights"] == pytest.approx(plain["first weights"], abs=1e-5)
    assert ours["losses"] == [pytest.approx(it, rel=1e-5) for it in plain["losses"]]


@pytest.mark.parametrize("steps", [9, 8], ids=["whole epochs", "a break"])
def test_kills_anywhere_change_no_weight_figure_or_checkpoint(launch, tmp_path, steps):
    kills = [(0, "batch 0"), (1, "batch 3"), (2, "between gathers 3"), (1, "between gathers 4")]
    kills += [(2, "batch 9"), (0, "save 6"), (1, "step 7"), (2, f"between gathers {steps}")]
    trains = training(mixed_precision="bf16", steps=8 if steps == 8 else 99)
    outcome = same_with_kills(launch, tmp_path, trains, kills)
    assert outcome.results[0]["steps"] == steps and not outcome.errors


def test_the_others_evaluate_and_save_while_rank_0_stays_out(launch, tmp_path):
    kills = [(0, "between gathers 6")]
    outcome = run(
        launch, tmp_path / "job", training(rate=0), kills=kills, restarts=0, **OUT_FOR_GOOD
    )
    result = outcome.results[1]
    assert result["losses"] == [(17, result["losses"][0][1])] * 4
    assert result["checkpoints"] == [f"checkpoint_{it}" for it in range(4)]


def test_rank_0_may_save_alone(launch, tmp_path):
    outcome = run(launch, tmp_path / "job", training(habit="saves alone"), kills=[(0, "step 5")])
    assert outcome.results[1]["checkpoints"] == [*(f"checkpoint_{it}" for it in range(4)), "model"]


def test_a_resumed_run_with_a_kill_ends_as_the_first_did(launch, tmp_path):
    first = run(launch, tmp_path / "first", training(), kills=[(0, "save 3")]).results[0]
    for name in ("checkpoint_0", "checkpoint_1"):
        again = training(resume=str(tmp_path / "first/checkpoints" / name))
        resumed = run(launch, tmp_path / name, again, kills=[(1, "batch 8")]).results[1]
        assert (resumed["weights"], resumed["losses"]) == (first["weights"], first["losses"])


@pytest.mark.parametrize(
    "habit, text",
    [("keeps range", "epochs(count, loader)"), ("sums after evaluating", "evaluate()")],
)
def test_what_could_go_wrong_after_a_fault_is_refused(launch, tmp_path, habit, text):
    outcome = run(launch, tmp_path / "job", training(habit=habit), ranks=2, restarts=0)
    assert "ConfigError" in outcome.errors[0] and text in outcome.errors[0]
