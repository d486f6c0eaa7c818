"""What the adapters for the Trainer, Accelerate and Lightning must all do."""

import re
import shutil

import pytest
import scripts
import torch  # noqa: F401
from adapters import AWAITS_CHECKPOINT, pause_until, script, warm_frameworks  # noqa: F401
from launching import LIMIT_S, run_in_lab, run_on_hosts, run_together

# In each script: amid an epoch, in a save in the next epoch, and in the last epoch.
POINTS = {
    "accelerate_script": ("batch 3", "save 6", "step 8"),
    "lightning_script": ("second batch 1", "half saved 4", "batch end 8"),
    "trainer_script": ("substep_end 1", "half saved 4", "step_end 8"),
}


@pytest.mark.parametrize("module", POINTS)
@pytest.mark.parametrize("place", [0, 1], ids=["in a step", "in a save"])
def test_a_paused_rank_0_is_healed_in_a_later_epoch(launch, tmp_path, module, place):
    trains = script(module, [(0, POINTS[module][place], pause_until(POINTS[module][2]))])
    outcome = scripts.run(launch, tmp_path / "job", trains, 3, max_missing=1, patience=3)
    assert len({it["weights"] for it in outcome.results}) == 1 and not outcome.errors
    assert not list(tmp_path.rglob(".unfinished-*"))


@pytest.mark.parametrize("module", POINTS)
def test_a_job_that_loses_all_ranks_goes_on_from_its_own_checkpoint(launch, tmp_path, module):
    calm = scripts.run(launch, tmp_path / "calm", script(module), 3)
    kills = [(rank, POINTS[module][2]) for rank in range(3)]
    settings = {"checkpoints": tmp_path / "job/saved", "checkpoint_every": 0.001}
    trains = script(module, [(0, POINTS[module][1], AWAITS_CHECKPOINT)])
    outcome = scripts.run(launch, tmp_path / "job", trains, 3, kills, **settings)
    assert {it["weights"] for it in outcome.results} == {calm.results[0]["weights"]}
    assert not outcome.errors


def test_lightning_finds_its_ranks_under_driftsum_run():
    output = run_on_hosts([2], "python", "examples/frameworks/with_lightning.py")
    losses = re.findall(r"rank \d on driftsum has a loss of ([\d.]+)", output)
    assert len(losses) == 2 and losses[0] == losses[1] and float(losses[0]) < 0.5, output


def test_distilgpt2_is_fine_tuned_through_a_slow_nic_and_a_kill(tmp_path, monkeypatch):
    # The client's HTTP library overflows on a limit of years, which an environment may have set.
    monkeypatch.setenv("HF_HUB_ETAG_TIMEOUT", str(LIMIT_S))
    files = ["config.json", "tokenizer.json", "tokenizer_config.json", "model.safetensors"]
    run_together(["hf", "download", "distilbert/distilgpt2", *files])
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    program = ["python", "examples/finetune.py", tmp_path, "--steps=4"]
    output = run_in_lab("examples/finetune.toml", *program, replacements="on")
    weights = re.findall(r"has the weights (\w+)", output)
    assert output.count("injected at") == 2 and weights == weights[:1] * 3, output
    before, after = map(float, re.findall(r"\[0\] {'eval_loss': '([\d.]+)", output))
    assert after < before - 0.1 and (tmp_path / "checkpoint-4/model.safetensors").exists()
    shutil.rmtree(tmp_path)
