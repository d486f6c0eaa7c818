"""`driftsum.torch.hf.Trainer`, on three ranks with a tiny language model."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import AGENT_DIES, BOTH_DIE, OUT_FOR_GOOD, script, warm_frameworks  # noqa: F401

training = functools.partial(script, "trainer_script")
run = functools.partial(scripts.run, ranks=3)
same_with_kills = functools.partial(scripts.assert_same_with_kills, ranks=3, restarts=9)


def evaluations(result):
    return [it for it in result["history"] if "eval_loss" in it]


def test_it_trains_and_evaluates_as_the_plain_trainer_does(launch, tmp_path):
    options = {"is_random": False, "optim": "sgd", "include_num_input_tokens_seen": "all"}
    ours, plain = (
        run(launch, tmp_path / str(it), training(is_plain=it, **options)).results[0]
        for it in (False, True)
    )
    assert ours["first weights"] == pytest.approx(plain["first weights"], abs=1e-5)
    assert ours["history"] == [pytest.approx(it, rel=1e-5) for it in plain["history"]]
    assert ours["checkpoints"] == plain["checkpoints"]


def test_kills_anywhere_change_no_weight_log_or_checkpoint(launch, tmp_path):
    options = {"bf16": True, "eval_on_start": True, "num_train_epochs": 20, "patience": 5}
    options |= {"load_best_model_at_end": True, "save_total_limit": 2}
    options |= {"lr_scheduler_type": "reduce_lr_on_plateau", "lr_scheduler_kwargs": {"patience": 0}}
    kills = [(1, "train_begin 0"), (0, "prediction_step 0"), (1, "substep_end 1")]
    kills += [(2, "prediction_step 2"), (1, "epoch_end 3"), (0, "half saved 4"), (0, "step_end 5")]
    kills += [(2, "epoch_begin 6"), (0, "pre_optimizer_step 7"), (1, "optimizer_step 8")]
    outcome = same_with_kills(launch, tmp_path, training(**options), kills)
    result = outcome.results[0]
    assert not outcome.errors and result["saved"] == result["weights"]
    assert result["logged"] == result["history"] and result["history"][-1]["step"] < 60
    assert len(result["checkpoints"]) == 2 and result["best"][4:] in result["checkpoints"]
    assert len({it["learning_rate"] for it in result["history"] if "learning_rate" in it}) > 1


def test_streams_and_workers_go_on_where_they_were(launch, tmp_path):
    options = {"max_steps": 5, "eval_steps": 5, "save_strategy": "no"}
    kills = [(1, "substep_end 1"), (0, "step_end 3"), (2, "prediction_step 5")]
    for name, more in {"streams": True, "dataloader_num_workers": 1}.items():
        (tmp_path / name).mkdir()
        same_with_kills(launch, tmp_path / name, training(**options | {name: more}), kills)


def test_the_death_of_the_only_agent_changes_nothing(launch, tmp_path):
    points = ("substep_end 1", "step_end 2", "prediction_step 4", "half saved 7")
    kills = [(0, it, AGENT_DIES) for it in points] + [(0, "half saved 6", BOTH_DIE)]
    calm, disturbed = (
        run(launch, tmp_path / str(len(it)), training(max_steps=7, faults=it)) for it in ([], kills)
    )
    assert disturbed.results == calm.results and not disturbed.errors


def test_the_others_evaluate_and_save_while_rank_0_stays_out(launch, tmp_path):
    kills = [(0, "prediction_step 4"), (1, "half saved at last")]
    frozen = training(learning_rate=0.0)
    outcome = run(launch, tmp_path / "job", frozen, kills=kills, restarts=0, **OUT_FOR_GOOD)
    result = outcome.results[2]
    figures = [(it["eval_loss"], it["eval_rows"], it["eval_hits"]) for it in evaluations(result)]
    assert figures == [(figures[0][0], 17, figures[0][2])] * 5
    assert result["checkpoints"] == [f"checkpoint-{it}" for it in (2, 4, 6, 8, 9)]
    assert result["saved"] == result["weights"]
    # An untrained model's loss is the same on any tokens, if they are counted rightly.
    losses = [it["loss"] for it in result["history"] if "loss" in it]
    assert losses == pytest.approx([losses[0]] * 9, rel=0.05)


def test_a_trainer_that_derives_from_both_evaluates_no_padding(launch, tmp_path):
    frozen, kills = training(is_seq2seq=True, learning_rate=0.0, max_steps=4), [(1, "step_end 3")]
    outcome = run(launch, tmp_path / "job", frozen, kills=kills, restarts=0, **OUT_FOR_GOOD)
    figures = [(it["eval_rows"], it["eval_loss"]) for it in evaluations(outcome.results[0])]
    assert figures == [(17, figures[0][1])] * 2


def test_a_resumed_run_with_a_kill_ends_as_the_first_did(launch, tmp_path):
    first = run(launch, tmp_path / "first", training(), kills=[(0, "half saved 4")])
    again = training(resume=str(tmp_path / "first/out/checkpoint-4"))
    resumed = run(
        launch, tmp_path / "again", again, kills=[(0, "train_begin 4"), (1, "step_end 6")]
    )
    assert {it["weights"] for it in first.results + resumed.results} == {first.results[0]["saved"]}


def test_what_a_replacement_could_not_repeat_is_refused(launch, tmp_path):
    outcome = run(
        launch, tmp_path / "job", training(auto_find_batch_size=True), ranks=1, restarts=0
    )
    assert "ConfigError" in outcome.errors[0] and "auto_find_batch_size" in outcome.errors[0]
