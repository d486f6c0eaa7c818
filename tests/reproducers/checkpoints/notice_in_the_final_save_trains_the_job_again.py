#!/usr/bin/env python3
"""A launcher gets SIGTERM while its ranks write the final model. They finish, and exit with 0.

If the launcher exits with another code, the job is requeued, as by deploy/slurm.sbatch. It must
not train again what it had committed. In the control the signal comes during the training.
"""

import signal

from _support import CONTROL, HERE, Job, script, until, verdict, whole

script("""
import os, time
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(4, 4)

def body(i):
    time.sleep(0.05)
    model(torch.ones(4)).sum().backward()

replica = driftsum.torch.Replica(
    model,
    torch.optim.SGD(model.parameters(), lr=0.1),
    on_commit=lambda _: print(f"committed {replica.iteration}"),
)
replica.run(60, body)
replica.wait_for_all(60)
print("writing the model")
while not os.path.exists("disk-is-done"):
    time.sleep(0.05)
torch.save(model.state_dict(), f"model-{replica.index}.pt")
""")


def launch():
    return Job("-n 2 --restart-job", checkpoints=HERE / "run1", patience="2s")


(first := launch()).until("committed 3\n" if CONTROL else "writing the model", 2)
first.process.send_signal(signal.SIGTERM)
until(lambda: first.find("is busy between") or first.process.poll() is not None, 10)
(HERE / "disk-is-done").touch()
code, saved, again = first.end(), whole(HERE / "run1", 1), set()
if code:
    (second := launch()).end()
    again = set(first.find(r"committed (\d+)\n")) & set(second.find(r"committed (\d+)\n"))
verdict(
    again,
    f"the launcher exited with {code} after {first.committed()} of 60 commits, and the folder held "
    f"{saved}. The requeued job trained {len(again)} of them again",
)
