#!/usr/bin/env python
"""A hook notes each checkpoint's folder in the file `latest`, from which the next launch resumes.

No fault, and so no heal. With `--control` no hook for loading is registered.
"""

import os

from _job import CONTROL, OUT, ROLE, Job, report, verdict

if not ROLE:
    job = Job(launches=2)
    verdict(job.code, f"the resume's exit is {job.code}. The hook saw {job.all('folder')}")

import _loop
import _toy


def note(models, weights, folder):
    if accelerator.is_main_process:
        (OUT / "latest").write_text(os.path.basename(folder))
        report(folder=os.path.basename(folder))


accelerator = _toy.accelerator()
model, train, loader = _loop.prepare(accelerator, _toy.loader(24, 0))
accelerator.register_save_state_pre_hook(note)
if not CONTROL:
    accelerator.register_load_state_pre_hook(lambda models, folder: None)
if (OUT / "latest").exists():
    accelerator.load_state(OUT / (OUT / "latest").read_text())
for epoch in accelerator.epochs(2 + int(os.environ["LAUNCH"]), loader):
    for batch in loader:
        train(*batch)
    accelerator.save_state(OUT / f"epoch-{epoch}")
