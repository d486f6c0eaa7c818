#!/usr/bin/env python
"""A job that began with `load_step=2` is pre-empted after step 7 on the earlier release.

The same command must go on from there on this one. `as_earlier` has a job store what that release
did, which is nothing of its `load_step`. `--control` leaves that out.
"""

from _titan import CONTROL, Job, end, new_folder

folder, own = new_folder(), {"interval": 3, "last_save_model_only": False}
options = {
    "env": {"DRIFTSUM_CHECKPOINTS": str(folder / "automatic")},
    "checkpointer": own | {"load_step": 2},
    "steps": 14,
}
Job(folder, 2, steps=2, checkpointer=own).wait()
job = Job(folder, 2, step_seconds=0.5, as_earlier=not CONTROL, **options)
job.until("trained", step=7)
job.process.terminate()
job.wait()
due = job.events("trained", rank=0)[-1]["step"] + 1
got = Job(folder, 2, **options).until("trained")["step"]
end(int(got != due), f"the job went on at step {got} for {due}")
