"""Each framework trains to Gloo's losses on Driftsum. `./x frameworks` runs these."""

import json
import re

import pytest
from launching import free_ports, run_on_hosts, run_together
from torchft.coordination import LighthouseServer

# Gloo adds in another order, which changes the last bits of each sum.
ROUNDING = 1e-4
UNTRAINED_LOSS = 0.5
RECIPES = {
    "accelerate": "examples/frameworks/with_accelerate.py",
    "deepspeed": "examples/frameworks/with_deepspeed.py",
    "lightning": "examples/frameworks/with_lightning.py",
    "ray": "examples/frameworks/with_ray.py",
    "trainer": "examples/frameworks/with_trainer.py",
}


def final_loss(recipe, backend):
    name, *arguments = recipe.split()
    command = ["env", f"BACKEND={backend}", "python", RECIPES[name]]
    if name == "ray":
        # Ray listens on every address, so it gets a network of its own.
        apart = [
            "unshare",
            "--net",
            "--map-root-user",
            "sh",
            "-c",
            'ip link set lo up && "$@"',
            "-",
        ]
        quiet = ["env", "RAY_USAGE_STATS_ENABLED=0", "RAY_DEDUP_LOGS=0"]
        output = run_together([*apart, *quiet, *command])
    else:
        output = run_on_hosts([2, 2], *command, *arguments)
    losses = dict(re.findall(rf"rank (\d) on {backend} has a loss of ([\d.]+)", output))
    assert len(losses) == 4 and len(set(losses.values())) == 1, output
    return float(losses["0"])


@pytest.mark.parametrize(
    "recipe", ["accelerate", "trainer", "lightning", "deepspeed 2", "deepspeed 3", "ray"]
)
def test_a_recipe_gives_gloos_loss(recipe):
    loss = final_loss(recipe, "driftsum")
    assert loss < UNTRAINED_LOSS
    assert loss == pytest.approx(final_loss(recipe, "gloo"), rel=ROUNDING)


def steps_in(output):
    return [json.loads(line) for line in re.findall(r"trained (\{.*?\})", output)]


def titan(folder, backend, *options):
    """The loss and the gradient's norm of each step, with every degree at 2."""
    command = ["python", "benchmarks/titan_on_cpu.py", folder, "--backend", backend, *options]
    command += ["--pp=2", "--replicate=2", "--tp=2", "--steps=6", "--checkpoint-every=3"]
    steps = steps_in(run_on_hosts([4] * 4, *command))
    assert {step["backend"] for step in steps} == {backend}
    return {it["step"]: (it["loss"], it["grad_norm"]) for it in steps if it["rank"] == 15}


def test_torchtitan_gives_gloos_losses_and_resumes(tmp_path):
    ours, gloos = titan(tmp_path / "ours", "driftsum"), titan(tmp_path / "gloo", "gloo")
    assert list(ours) == list(gloos) == [1, 2, 3, 4, 5, 6] and ours[6][0] < ours[1][0] - 0.5
    for step in ours:
        assert ours[step] == pytest.approx(gloos[step], rel=ROUNDING)
    resumed = titan(tmp_path / "ours", "driftsum", "--resume-from=3")
    assert resumed == {step: ours[step] for step in (4, 5, 6)}


def titan_with_torchft(folder, across):
    """The losses of two replicas, each of two ranks that shard over Gloo."""
    lighthouse_port, *ports = free_ports(3)
    lighthouse = LighthouseServer(f"127.0.0.1:{lighthouse_port}", min_replicas=2)
    launchers = [
        [
            *("env", f"TORCHFT_LIGHTHOUSE=http://127.0.0.1:{lighthouse_port}"),
            *("python", "-m", "torch.distributed.run"),
            *("--nproc-per-node=2", f"--master-port={port}", "benchmarks/titan_on_cpu.py"),
            *(folder, "--backend=gloo", f"--torchft={across}", f"--replica={replica}"),
        ]
        for replica, port in enumerate(ports)
    ]
    steps = steps_in(run_together(*launchers))
    lighthouse.shutdown()
    assert {step["across"] for step in steps} == {f"torchft-{across}"}
    return {(it["replica"], it["rank"], it["step"]): it["loss"] for it in steps}


def test_torchtitan_with_torchft_gives_gloos_losses(tmp_path):
    ours = titan_with_torchft(tmp_path / "ours", "driftsum")
    assert len(ours) == 2 * 2 * 6 and ours[1, 1, 6] < ours[1, 1, 2] - 0.5
    assert ours == titan_with_torchft(tmp_path / "gloo", "gloo")


def test_the_trainers_evaluation_is_right_or_left_out_while_a_replica_is_out(tmp_path):
    launcher = ["sh", "-c", '! "$@"', "-", "driftsum", "run", "-n", 3, "--"]
    output = run_together([*launcher, "python", "tests/frameworks/evaluating.py", tmp_path])
    iterations, losses = zip(*re.findall(r"evaluated (\d) ([\d.]+)", output), strict=True)
    assert sorted(iterations) == [*"000111"] and len(set(losses)) == 1, output
    assert output.count("trained 4") == 2 and "all_gather needs ranks [2]" in output, output
