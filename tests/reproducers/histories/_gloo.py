"""Two replicas of three hosts each, with Gloo inside, and two spares."""

import contextlib

from _hosts import Hosts, until

PROGRAM = """
import json, os, pathlib, time
import torch
import driftsum.torch
from torch.distributed.device_mesh import init_device_mesh

driftsum.torch.init_process_group()
mesh = init_device_mesh(
    "cpu", (2, 3), mesh_dim_names=("replicate", "shard"), backend_override={"shard": "gloo"}
)
model = torch.nn.Linear(4, 4)
pathlib.Path('pid' + os.environ['RANK']).write_text(str(os.getpid()))

def body(i):
    model(torch.ones(4)).sum().backward()
    time.sleep(0.05)
    torch.distributed.barrier(mesh.get_group("shard"))

def note(_):
    with open(f"commits.{os.getpid()}", "a") as file:
        print(json.dumps(dict(at=time.time(), number=replica.iteration, members=[0])), file=file)

replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=note)
replica.run(100_000, body)
"""


@contextlib.contextmanager
def training(**settings):
    options = "--restart --spares 2 --host-timeout 2s"
    with Hosts(8, options, replica_size=3, patience="1s", **settings) as job:
        (job.folder / "train.py").write_text(PROGRAM)
        job.program = ["env", "GLOO_SOCKET_IFNAME=eth0", "python", "train.py"]
        job.launch(*range(8))
        assert until(lambda: len(job.commits()) > 60, 180), "the job did not start"
        yield job


def next_commit(job, since):
    """Its number, or None if the job has ended or stalled."""
    until(lambda: job.commits(since) or job.launchers[1].poll() is not None, 180)
    return next((it["number"] for it in job.commits(since)), None)
