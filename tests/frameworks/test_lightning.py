"""`driftsum.torch.lightning.Strategy`, on three ranks with a tiny classifier."""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import AGENT_DIES, OUT_FOR_GOOD, script, warm_frameworks  # noqa: F401

training = functools.partial(script, "lightning_script")
run = functools.partial(scripts.run, ranks=3)
same_with_kills = functools.partial(scripts.assert_same_with_kills, ranks=3, restarts=9)


def assert_all_evaluations_agree(result, count):
    names = ("val_loss", "val_rows", "val_hits", "val_mean")
    figures = [[it[name] for name in names] for it in result["rows"] if "val_loss" in it]
    assert figures == [pytest.approx([result["test"][it] for it in names], rel=1e-6)] * count


def test_it_trains_and_validates_as_ddp_does(launch, tmp_path):
    ours, plain = (
        run(launch, tmp_path / str(it), training(is_plain=it, is_random=False)).results[0]
        for it in (False, True)
    )
    assert ours["first weights"] == pytest.approx(plain["first weights"], abs=1e-5)
    assert ours["rows"] == [pytest.approx(it, rel=1e-5) for it in plain["rows"]]
    assert (ours["files"], ours["best"]) == (plain["files"], plain["best"])


def test_kills_anywhere_change_no_weight_log_or_checkpoint(launch, tmp_path):
    kills = [(1, "sanity_check 0"), (0, "second batch 1"), (2, "validate 3"), (0, "half saved 4")]
    kills += [(1, "gradients 5"), (0, "epoch end 6"), (2, "batch end 8"), (1, "epoch start 9")]
    kills += [(0, "validate 12"), (0, "batch end 13"), (2, "epoch end 18")]
    trains = training(habit="averages, and doesn't sync", max_epochs=20, precision="bf16-mixed")
    outcome = same_with_kills(launch, tmp_path, trains, kills)
    assert outcome.results[0]["steps"] == 18 and not outcome.errors


def test_a_validation_amid_accumulation_survives_a_kill_and_the_agents_death(launch, tmp_path):
    options = {"val_check_interval": 3, "habit": "gathers"}
    calm = run(launch, tmp_path / "calm", training(**options))
    faults = [(0, it, AGENT_DIES) for it in ("second batch 3", "validate 5", "epoch end 6")]
    trains = training(faults=faults, **options)
    disturbed = run(launch, tmp_path / "job", trains, kills=[(1, "validate 2")])
    assert disturbed.results == calm.results and not disturbed.errors


def test_the_others_validate_log_and_save_while_rank_0_stays_out(launch, tmp_path):
    frozen = training(rate=0.0, is_random=False, habit="gathers in a hook")
    kills = [(0, "validate 6"), (1, "test 9")]
    result = run(launch, tmp_path / "job", frozen, kills=kills, restarts=0, **OUT_FOR_GOOD).results[
        2
    ]
    assert_all_evaluations_agree(result, 3)
    assert [it["step"] for it in result["rows"] if "loss_step" in it] == list(range(9))
    assert "steps/epoch=2-step=8.ckpt" in result["files"]


def test_a_validation_that_gathers_waits_for_the_rank_that_is_out(launch, tmp_path):
    frozen = training(rate=0.0, is_random=False, habit="gathers")
    outcome = run(launch, tmp_path / "job", frozen, kills=[(1, "validate 6")], max_missing=1)
    assert_all_evaluations_agree(outcome.results[0], 4)


def test_a_run_that_resumes_amid_an_epoch_ends_as_the_first_did(launch, tmp_path):
    first = run(launch, tmp_path / "first", training(), kills=[(0, "half saved 4")])
    again = training(resume=str(tmp_path / "first/steps/epoch=1-step=4.ckpt"))
    resumed = run(launch, tmp_path / "again", again, kills=[(1, "second batch 4")])
    assert len({it["weights"] for it in first.results + resumed.results}) == 1


@pytest.mark.parametrize(
    "options, text",
    [
        ({"monitor": "own_loss"}, "sync_dist=True"),
        (
            {"habit": "optimizes by hand", "accumulate_grad_batches": 1, "gradient_clip_val": None},
            "manual optimization",
        ),
    ],
)
def test_what_a_replacement_could_not_repeat_is_refused(launch, tmp_path, options, text):
    outcome = run(launch, tmp_path / "job", training(**options), ranks=1, restarts=0)
    assert "ConfigError" in outcome.errors[0] and text in outcome.errors[0]


def test_a_training_step_waits_for_the_source_of_its_broadcast(launch, tmp_path):
    def train():
        import lightning_script

        def hook(module, *_):
            heard.add(module.trainer.strategy.broadcast(module.global_rank, 1))

        lightning_script.Model.on_train_batch_start, heard = hook, set()
        training(max_epochs=2)()
        return heard

    outcome = run(launch, tmp_path / "job", train, kills=[(1, "epoch end 3")], max_missing=1)
    assert outcome.results == [{1}] * 3 and not outcome.errors


def test_the_link_to_the_last_checkpoint_follows_each_save(launch, tmp_path):
    def train():
        from lightning.pytorch.callbacks import ModelCheckpoint

        make = ModelCheckpoint.__init__
        ModelCheckpoint.__init__ = functools.partialmethod(make, save_last="link")
        training()()

    assert not run(launch, tmp_path / "job", train).errors
    assert str((tmp_path / "job/steps/last.ckpt").readlink()) == "epoch=2-step=8.ckpt"
