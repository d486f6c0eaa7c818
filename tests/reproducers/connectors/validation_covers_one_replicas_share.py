#!/usr/bin/env python3
"""N5. One recipe on two ranks, as plain TorchTitan's HSDP and as two replicas. No fault.

The training losses are equal, and so must the validation's be. The control has one replica of two
ranks.
"""

from _titan import CONTROL, Job, end, new_folder


def losses(**layout):
    job = Job(new_folder(), 2, flags=[], steps=6, validator={"freq": 6, "steps": 2}, **layout)
    if job.wait(80) != 0:
        end(2, f"{job.log.read_text()[-2000:]}\ncould not run")
    return [round(job.events(kind, step=6)[0]["loss"], 5) for kind in ("trained", "validated")]


plain = losses(replicas=None, replicate=2)
ours = losses(replicas={"replica_size": 2}, replicate=2) if CONTROL else losses()
end(
    int(any(abs(a - b) > 1e-3 for a, b in zip(ours, plain, strict=False))),
    f"training and validation loss {ours}; due: plain TorchTitan's {plain}",
)
