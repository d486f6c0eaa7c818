#!/usr/bin/env python
"""Replicas have Gloo inside. One rank fails for good, each time just after `init_process_group`.

Its restarted mate waits for it as it builds the mesh. A free spare must take that host's place. In
the control the mate fails too.
"""

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import torch, driftsum.torch
from torch.distributed.device_mesh import init_device_mesh
is_bad = os.environ["HOME"].endswith("disk1") and (RANK == 3 or {CONTROL})
driftsum.torch.init_process_group(replica_size=2)
assert not (is_bad and RESTARTS), "bad GPU"
init_device_mesh("cpu", (2, 2), mesh_dim_names=("a", "b"), backend_override={{"b": "gloo"}})
model = torch.nn.Linear(1, 1)
def body(number):
    time.sleep(0.05)
    assert not (is_bad and number == 10), "bad GPU"
    model(torch.ones(1)).sum().backward()
on_commit = lambda it: note("commit", count=it.iteration + 1)
optimizer = torch.optim.SGD(model.parameters(), lr=1)
driftsum.torch.Replica(model, optimizer, on_commit=on_commit).run(9999, body)
"""


def scenario():
    job = Job(PROGRAM, 3, "-n 2 --restart --spares 1 --max-restarts 1", patience=2)
    job.command[:0] = ["env", "GLOO_SOCKET_IFNAME=lo"]
    job.launch()
    job.expect("commit", count=10)
    until(lambda: job.count() >= 20, 70)
    return job.count() >= 20, f"{job.count()} commits; launchers: {job.codes()}"


main(scenario)
