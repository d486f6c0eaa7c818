"""A rank for test_identity.py: `identity_rank.py HOW JOB FOLDER`, where JOB is 0 or 1.

Job 0 sums 1s, and job 1 sums 100s. Rank 0 of job 0 and rank 1 of job 1 come first. The other two
come only after those have had ample time to mistake each other for one job.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

import driftsum

how, job, folder = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
names = "RANK", "OMPI_COMM_WORLD_RANK", "SLURM_PROCID"
rank = next(int(os.environ[name]) for name in names if name in os.environ)
array = np.full(4, 100.0**job)

if how != "library":
    import torch
    import torch.distributed as dist

    import driftsum.torch

    url = "env://" if how == "backend" else how
    store = next(dist.rendezvous(url, rank, 2))[0]

if rank == job:
    (folder / f"early-{job}").touch()
else:
    while len(list(folder.glob("early-*"))) < 2:
        time.sleep(0.05)
    time.sleep(3)

if how == "library":
    driftsum.init().all_reduce(array)
else:
    dist.init_process_group("driftsum", store=store, rank=rank, world_size=2)
    dist.all_reduce(torch.from_numpy(array))
os.write(1, f"job {job} got {array[0]:.0f}.\n".encode())
