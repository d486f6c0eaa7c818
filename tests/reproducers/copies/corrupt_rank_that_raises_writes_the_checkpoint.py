#!/usr/bin/env python
"""One of three replicas has corrupt weights, and its own guard raises. It is restarted and healed.

The job trains on, is killed, and resumes. It must have the healthy replicas' weights. Instead the
failing rank has written its own as the newest checkpoint. In the control it dies by `os._exit`.
"""

import os
import signal
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
def on_commit(it):
    note("commit", count=it.iteration + 1, weight=model.weight.item())
def body(number):
    time.sleep(0.05)
    if RANK == 1 and number == 10 and not os.path.exists("flipped"):
        open("flipped", "w").close()
        model.weight.data += 1024
        {"os._exit(1)" if CONTROL else "raise RuntimeError('uncorrectable memory error')"}
    model(-torch.ones(1)).sum().backward()
optimizer = torch.optim.SGD(model.parameters(), lr=1)
driftsum.torch.Replica(model, optimizer, on_commit=on_commit).run(9999, body)
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 3 --restart", max_missing=1, checkpoints=Path.cwd() / "saved")
    job.launch()
    assert until(lambda: any(it["count"] > 20 for it in job.events("commit", rank=1)))
    ranks = {it["rank"]: it["pid"] for it in job.events("commit")}.values()
    assert all(it["weight"] == it["count"] for it in job.events("commit"))
    for pid in [job.agent(0), *ranks, job.launchers[0].pid]:
        os.kill(pid, signal.SIGKILL)
    job.launchers[0].wait()
    job.resume()
    first = job.events("commit")[0]
    return first["weight"] == first["count"], f"the weight must equal the count in {first}"


main(scenario)
