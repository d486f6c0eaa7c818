"""The launcher notices every rank's exit, whenever it comes."""

import shutil
import subprocess

import pytest
from harness import HANG_SECONDS


@pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")
def test_a_rank_that_exits_just_after_the_launcher_has_reaped_another_is_noticed():
    # Each wait4 returns a second late. The first reaps rank 0 and the second finds nothing, and
    # rank 1 exits while that one is held up.
    slow_waits = [
        "strace",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=wait4",
        "-e",
        "inject=wait4:delay_exit=1s",
    ]
    launcher = ["driftsum", "run", "-n", "2", "--", "sh", "-c", "[ $RANK = 0 ] || sleep 1.5"]
    command = [*slow_waits, *launcher]
    done = subprocess.run(["timeout", str(HANG_SECONDS), *command], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "ranks 0-1: finished" in done.stderr
