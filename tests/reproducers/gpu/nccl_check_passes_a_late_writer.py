#!/usr/bin/env python3
"""`driftsum nccl-check` must fail on a wrapped plugin whose closed lanes still write. That is what
its drill is for.

The plugin is _late_writer.c, whose bytes land 0.5 ms after the close. --control turns that flaw
off, and then the check must pass. No GPU is needed.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _plugin import verdict

RUNS, IS_CONTROL = 5, "--control" in sys.argv

with tempfile.TemporaryDirectory() as folder:
    source, library = Path(__file__).with_name("_late_writer.c"), f"{folder}/late.so"
    if subprocess.run(
        [
            "cc",
            "-w",
            "-O2",
            "-shared",
            "-fPIC",
            f"-I{os.environ.get('CHECKOUT', '.')}/testing/nccl",
            source,
            "-o",
            library,
        ]
    ).returncode:
        verdict(2, "the wrapped plugin could not be built")
    env = (
        os.environ
        | {"DRIFTSUM_NCCL_INNER": library}
        | ({} if IS_CONTROL else {"LATE_US": os.environ.get("LATE_US", "500")})
    )
    command = ["driftsum", "run", "--", "driftsum", "nccl-check"]
    runs = [
        subprocess.run(command, env=env, capture_output=True, text=True, timeout=30)
        for _ in range(RUNS)
    ]
passed = [it.stderr.count("a closed lane has written") for it in runs if it.returncode == 0]
if IS_CONTROL:
    verdict(2 * (len(passed) < RUNS), f"{len(passed)} of {RUNS} checks of a sound plugin passed")
verdict(
    int(any(passed)),
    f"{len(passed)} of {RUNS} checks said that every byte was right, after {passed} writes by "
    "closed lanes. None may",
)
