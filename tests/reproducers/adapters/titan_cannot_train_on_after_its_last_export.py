#!/usr/bin/env python
"""A job is pre-empted, requeued and finished, with TorchTitan's default of a model-only last save.

A third launch asks for more steps, and must train them. `--control` saves everything at the end.
"""

from _titan import CONTROL, Job, end, new_folder

folder = new_folder()
options = {
    "env": {"DRIFTSUM_CHECKPOINTS": str(folder / "automatic")},
    "checkpointer": {"interval": 100, "last_save_model_only": not CONTROL},
}
job = Job(folder, 2, steps=8, step_seconds=1, **options)
job.until("trained", step=2)
job.process.terminate()
job.wait()
if Job(folder, 2, steps=8, **options).wait() != 0:
    end(2, "could not run: the requeued job has failed")
job = Job(folder, 2, flags=(), steps=10, **options)
code, steps = job.wait(), [it["step"] for it in job.events("trained", rank=0)]
print(*{it[:300] for it in job.log.read_text().splitlines() if "Error: " in it}, sep="\n")
end(int(code != 0 or steps[-1:] != [10]), f"exit {code}, having trained steps {steps}")
