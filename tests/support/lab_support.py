"""Runs `driftsum lab`, for the tests of the lab and of the scenarios."""

from __future__ import annotations

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

COMMAND = str(Path(sys.executable).with_name("driftsum"))


def run_lab(*arguments: object, env: dict[str, str] | None = None) -> dict[str, Any]:
    """The lab's figures, with what it wrote to stderr under `stderr`."""
    command = [COMMAND, "lab", "--json", *map(str, arguments)]
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=1200)
    if "cannot make namespaces" in done.stderr:
        pytest.skip(done.stderr)
    assert done.stdout, done.stderr
    summary: dict[str, Any] = json.loads(done.stdout)
    assert summary["passed"] == (done.returncode == 0)
    return summary | {"stderr": done.stderr}


def assert_passed(summary: dict[str, Any]) -> None:
    found = [f"{violation['rule']}: {violation['detail']}" for violation in summary["violations"]]
    assert summary["passed"], "\n".join([*found[:20], summary["stderr"]])
