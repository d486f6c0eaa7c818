#!/usr/bin/env python3
"""With Gloo inside each replica, a kill makes a survivor's check fail on a stand-in. Its replica,
the last, is restarted too. P8, P60.
"""

from _job import CONTROL, Job, verdict

job = Job(
    """
import torch, torch.distributed as dist, driftsum.torch
from torch.distributed.device_mesh import init_device_mesh
comm = driftsum.torch.init_process_group(replica_size=2, max_missing=2)
mesh = init_device_mesh(
    "cpu", (2, 2), mesh_dim_names=("replicate", "shard"), backend_override={"shard": "gloo"}
)
torch.manual_seed(0)
model = torch.nn.Linear(256, 256)
def body(i):
    replica.present
    if i == 5 and RANK == 2: time.sleep(0.5), die_once()
    loss = model(torch.ones(256)).square().mean()
    loss.backward()
    if comm.shard == 0 and "checks" in sys.argv:
        assert model.weight.grad.norm() > 0, "the gradient has vanished"
    dist.all_reduce(loss.detach(), group=mesh.get_group("shard"))
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.001))
replica.run(20, body)
say("FINISHED")
""",
    hosts=2,
    ranks=2,
    timeout="60s",
).start("fault", *["checks"] * (not CONTROL))
job.until("KILLED")
finished = job.sees("FINISHED\n|state is lost", 110)
verdict(
    finished[:1] != ["FINISHED\n"],
    f"after one kill the job said {sorted(set(finished))}, and the launchers ended with "
    f"{job.wait(10)}; due: it finishes",
)
