#!/usr/bin/env python3
"""O3. Two users start jobs on one host, with their own tokens and names, `--hostfile`, and Gloo
inside each replica.

"Jobs with different names never mix. They find different ports by themselves." With --control each
sets its own MASTER_PORT.
"""

import os
import re

from _site import FIRST, FOLDER, IS_CONTROL, PYTHON, SECOND, end, read, start, until

(FOLDER / "hosts").write_text("127.0.0.1\n")
(FOLDER / "inside.py").write_text("""
import os, sys, time
import torch, torch.distributed as dist, driftsum.torch
from torch.distributed.device_mesh import init_device_mesh

driftsum.torch.init_process_group(replica_size=2)
print("ready", flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
time.sleep(float(sys.argv[2 + dist.get_rank()]))  # Ranks take unequal times to get here.
mesh = init_device_mesh(
    "cpu", (1, 2), mesh_dim_names=("replicate", "shard"), backend_override={"shard": "gloo"}
)
total = torch.tensor([int(sys.argv[1])])
dist.all_reduce(total, group=mesh["shard"].get_group())
print("sum", total.item(), flush=True)
""")
for user, log, arguments in [(FIRST, "log.first", "1 0 3"), (SECOND, "log.second", "1000 2 1")]:
    port = dict(MASTER_PORT=user % 10 * 100 + 20000) if IS_CONTROL else {}
    start(
        f"driftsum run -n 2 --hostfile hosts --restart -- {PYTHON} inside.py {arguments}",
        user,
        log,
        DRIFTSUM_TOKEN=os.urandom(16).hex(),
        DRIFTSUM_JOB=log,
        **port,
    )
assert until(lambda: (read("log.first") + read("log.second")).count("] ready") == 4, 90), (
    "the jobs did not start"
)
(FOLDER / "go").touch()


def sums(log):
    return re.findall(r"sum (\d+)", read(log))


until(lambda: len(sums("log.first") + sums("log.second")) == 4, 15)
first, second = sums("log.first"), sums("log.second")
assert first or second, "no sum was made"
end(
    set(first) <= {"2"} and set(second) <= {"2000"},
    f"the first job's ranks got {first} and the second's {second}, where 2 and 2000 are due",
)
