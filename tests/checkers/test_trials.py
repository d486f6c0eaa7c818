"""The independent check's further workloads start, and their verifiers notice forged records."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(("name", "seed"), [("callers", 2), ("habits", 3)])
def test_a_healthy_record_passes_and_its_forgeries_fail(tmp_path, name, seed):
    if not all(map(shutil.which, ["unshare", "nsenter", "ip", "tc"])):
        pytest.skip("needs util-linux and iproute2")
    if subprocess.run(["unshare", "-Urnpf", "--mount-proc", "true"]).returncode:
        pytest.skip("cannot make namespaces")
    if name != "callers":
        pytest.importorskip("torch")
    command = [
        sys.executable,
        "-m",
        f"testing.checks.trials.{name}",
        tmp_path,
        str(seed),
        "--seconds=0",
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


@pytest.mark.parametrize(
    ("name", "seed"), [("firewalls", 0), ("launches", 0), ("backend", 2), ("checkpoints", 1)]
)
def test_the_workloads_for_known_bugs_start_too(tmp_path, name, seed):
    test_a_healthy_record_passes_and_its_forgeries_fail(tmp_path, name, seed)
