#!/usr/bin/env python3
"""N6. A TorchTitan job of two replicas is pre-empted with DRIFTSUM_CHECKPOINTS, and requeued with
three.

It has "dataloader" in exclude_from_loading, as the guide asks. It must go on from its last commit,
and count its tokens on from there. The control keeps two replicas. With --own-checkpoint it resumes
from TorchTitan's checkpoint, which shows the wrong count alone.
"""

import sys

from _titan import CONTROL, Job, end, new_folder

folder, ranks = new_folder(), 2 if CONTROL else 3
env = {} if "--own-checkpoint" in sys.argv else {"DRIFTSUM_CHECKPOINTS": str(folder / "automatic")}
options = {"env": env, "steps": 9, "step_seconds": 0.5}
job = Job(folder, 2, checkpointer={"interval": 1}, **options)
job.until("trained", step=4)
job.process.terminate()
job.wait(40)
last = job.events("trained", rank=0)[-1]
job = Job(
    folder,
    ranks,
    ["--restart-job", "--max-restarts", "1"],
    checkpointer={"interval": 1, "exclude_from_loading": ["dataloader"]},
    **options,
)
code, due = job.wait(60), [(last["step"] + 1, last["n_tokens_seen"] + 128 * ranks)]
first = [(it["step"], it["n_tokens_seen"]) for it in job.events("trained", rank=0)[:1]]
errors = [it for it in job.log.read_text().splitlines() if "KeyError" in it][:1]
end(
    int(first != due),
    f"the first step and its n_tokens_seen were {first}, exit {code} {errors}; due: {due}",
)
