"""Two replicas of two ranks, with Gloo inside."""

from _job import Job, verdict

SET_UP = """
import torch, torch.distributed as dist, driftsum.torch
from torch.distributed.device_mesh import init_device_mesh
comm = driftsum.torch.init_process_group(replica_size=2)
mesh = init_device_mesh(
    "cpu", (2, 2), mesh_dim_names=("replicate", "shard"), backend_override={"shard": "gloo"}
)
inside, across = mesh.get_group("shard"), mesh.get_group("replicate")
torch.manual_seed(0)
model = torch.nn.Linear(256, 256)
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
def step(i): model(torch.ones(256)).square().mean().backward()
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.01)
"""
KILL_TWO = """
def kill_two():
    if not os.path.exists("killed"):
        open(f"pid{RANK}", "w").write(str(os.getpid())), once(f"here{RANK}")
        if RANK == 1: time.sleep(600)
        if RANK == 2:
            for it in 0, 1, 3: wait_for(f"here{it}")
            other = int(open("pid1").read())
            once("killed"), say("KILLED"), os.kill(other, 9), os.kill(os.getpid(), 9)
    dist.all_reduce(torch.ones(1), group=inside)
"""


def must_outlive_one_kill(script, hosts=2, **settings):
    job = Job(SET_UP + script, hosts, 4 // hosts, timeout="120s", **settings).start("fault")
    job.until("KILLED", 120)
    said = job.sees("FINISHED\n|state is lost", 180)
    verdict(said[:1] != ["FINISHED\n"], f"after one kill the job said {said[:1]}; due: it finishes")
