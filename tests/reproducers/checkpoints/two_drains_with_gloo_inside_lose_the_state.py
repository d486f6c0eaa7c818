#!/usr/bin/env python3
"""Two replicas each span two hosts, and have Gloo inside. The operator drains one host of each, in
turn, and both have a spare.

Each drain counts on a copy in the other replica, but ends the rest of its own. A drain must lose
nothing, or refuse. The control has no Gloo.
"""

import subprocess

from _gloo_inside import launch
from _support import cannot_run, until, verdict

job = launch(spares=2)
job[1].until("committed 40\n")
answers = [
    subprocess.run(["driftsum", "drain", it], env=job[1].env, capture_output=True).returncode
    for it in ("0", "3")
]
before = len(job[1].find("committed"))
if not until(lambda: len(job[1].find("committed")) > before + 1, 90):
    cannot_run("the job did not go on")
counts = [int(it) for it in job[1].find(r"committed (\d+)\n")]
verdict(
    counts != sorted(set(counts)),
    f"the drains exited with {answers}, and commit {counts[before]} followed {counts[before - 1]}",
)
