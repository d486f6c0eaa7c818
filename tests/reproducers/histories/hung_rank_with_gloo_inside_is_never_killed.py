#!/usr/bin/env python3
"""Two replicas span two hosts each, with Gloo inside. One rank hangs at the end of its body.

The other replica has its shard, so its launcher must kill it after --hang-timeout, and the job must
go on (P100). The control has no Gloo.
"""

import time

from _hosts import IS_CONTROL, Hosts, end, until

PROGRAM = f"""
import json, os, time
import torch
import driftsum.torch
from torch.distributed.device_mesh import init_device_mesh

driftsum.torch.init_process_group()
inside = {None if IS_CONTROL else {"shard": "gloo"}}
init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"), backend_override=inside)
model = torch.nn.Linear(4, 4)

def body(i):
    time.sleep(0.05)
    model(torch.ones(4)).sum().backward()
    if os.environ["RANK"] == "1" and os.path.exists("hang"):
        os.remove("hang")
        time.sleep(1000)

def note(_):
    with open(f"commits.{{os.getpid()}}", "a") as file:
        print(json.dumps(dict(at=time.time(), number=replica.iteration, members=[0])), file=file)

replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=note)
replica.run(100_000, body)
"""

with Hosts(4, "--restart --hang-timeout 2s", replica_size=2, patience="1s") as job:
    (job.folder / "train.py").write_text(PROGRAM)
    job.program = ["env", "GLOO_SOCKET_IFNAME=eth0", "python", "train.py"]
    job.launch(*range(4))
    assert until(lambda: len(job.commits()) > 40, 120), "the job did not start"
    (job.folder / "hang").touch()
    assert until(lambda: not (job.folder / "hang").exists(), 60), "no rank hung"
    since = time.time() + 0.5
    is_killed = until(lambda: "Killing it" in job.log(1), 20)
    goes_on = is_killed and until(lambda: job.commits(since), 120)
    said = job.type(0, "driftsum status")[1].splitlines()[-1]
end(goes_on, "the job went on" if goes_on else f"the rank hangs on after 20 s: {said}")
