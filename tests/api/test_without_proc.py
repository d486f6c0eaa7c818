"""A rank where `/proc` is not mounted."""

import subprocess

import pytest
from launching import run_together

UNSHARE = ["unshare", "--map-root-user", "--mount"]

# It looks at its threads through a folder that it opened before `/proc` was covered.
RANK = """
import os, subprocess, time, driftsum
tasks = os.open("/proc/self/task", os.O_RDONLY)
subprocess.run(["mount", "-t", "tmpfs", "none", "/proc"], check=True)
with driftsum.init():
    time.sleep(5)
    os.fchdir(tasks)
    print("threads:", *(open(f"{it}/comm").read() for it in os.listdir()))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can't see the main thread")
def test_an_idle_rank_without_proc_keeps_the_thread_that_frees_memory():
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        pytest.skip("namespaces are not allowed")
    assert "driftsum-sweep" in run_together([*UNSHARE, "python", "-c", RANK])
