"""A job whose replicas each have two hosts, with Gloo between those. The control has no Gloo."""

from _support import CONTROL, HERE, Job, hosts, script

script(f"""
import time
import torch
import driftsum.torch
from torch.distributed.device_mesh import init_device_mesh

driftsum.torch.init_process_group(replica_size=2)
inside = {None if CONTROL else {"shard": "gloo"}}
init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"), backend_override=inside)
model = torch.nn.Linear(1000, 1000)

def body(i):
    time.sleep(0.05)
    model(torch.ones(1000)).sum().backward()

replica = driftsum.torch.Replica(
    model,
    torch.optim.SGD(model.parameters(), lr=0.1),
    on_commit=lambda _: print("committed", replica.iteration),
)
replica.run(100_000, body)
""")


def launch(spares=0, slow=None):
    """The hosts of shard 1 also get the variables `slow`."""
    settings = hosts(4 + spares) | {"checkpoints": HERE / "run1", "GLOO_SOCKET_IFNAME": "lo"}
    options = f"--hostfile hosts --restart-job --spares {spares} --host-index"
    return [
        Job(f"{options} {it}", **settings, **(slow if slow and it % 2 else {}))
        for it in range(4 + spares)
    ]
