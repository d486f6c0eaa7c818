#!/usr/bin/env python
"""An epoch's number is in `state`, and gives each loop's count, as the contract allows.

With a state of over 128 MiB a replay counts on from the job's present number, so no replacement
can join. The control has a small state.
"""

import os
import signal

from _job import CONTROL, OUT, ROLE, Job, fault, report, verdict

if not ROLE:
    job = Job(FAULT="kill 1 step 7")
    end = job.code, job.last("end", 1)
    verdict(end != (0, 12), f"exit code, and rank 1's end: {end} for (0, 12)")

import torch
from _toy import net, rows

import driftsum.torch


class Progress:
    epoch = 0

    def state_dict(self):
        return self.epoch

    def load_state_dict(self, epoch):
        self.epoch = epoch


def body(i):
    model(rows(4, i).tensors[0]).square().mean().backward()
    fault(f"step {i}")


driftsum.torch.init_process_group(replica_size=1)
model, progress = net(), Progress()
model.register_buffer("table", torch.zeros(1 if CONTROL else 33 << 20))
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0.1), state=[progress])
try:
    while progress.epoch < 4:
        replica.run(3 * progress.epoch + 3, body)
        progress.epoch += 1
except driftsum.ConfigError as error:
    report(end=repr(error))
    # The other rank would wait for `timeout`.
    os.kill(int((OUT / "launcher").read_text()), signal.SIGKILL)
    raise
replica.wait_for_all(30)
report(end=replica.iteration)
