#!/usr/bin/env python3
"""N2. TorchTitan with its own checkpoints, and DRIFTSUM_CHECKPOINTS for pre-emption.

The job is pre-empted at about step 3, requeued, and killed after TorchTitan's checkpoint of step 12
is whole. The same command must then go on from step 13. The control has no pre-emption.
With --load-step, the last launch asks for `load_step=9`, and must go on from step 10.
"""

import sys
import time

from _titan import CONTROL, Job, end, new_folder

folder, asks = new_folder(), "--load-step" in sys.argv
options = {
    "env": {"DRIFTSUM_CHECKPOINTS": str(folder / "automatic")},
    "steps": 16,
    "step_seconds": 0.4,
}
if not CONTROL:
    job = Job(folder, 2, checkpointer={"interval": 3}, **options)
    job.until("trained", step=2)
    job.process.terminate()
    job.wait(40)
job = Job(folder, 2, checkpointer={"interval": 3}, **options)
job.until("trained", step=13)
job.kill()
time.sleep(3)
whole = job.checkpoints()
job = Job(folder, 2, checkpointer={"interval": 3, "load_step": 9 if asks else -1}, **options)
code, due = job.wait(60), 10 if asks else whole[-1] + 1
if not (steps := [it["step"] for it in job.events("trained", rank=0)]):
    end(2, f"could not run: the last launch trained nothing, exit {code}")
end(
    int(steps[0] != due if asks else steps[0] < due),
    f"with TorchTitan's checkpoints {whole} whole, the job went on at step {steps[0]}, exit "
    f"{code}; due: step {due}",
)
