"""Trains the model of `recipe.py` until its job has saved itself, and notes what a rank held."""

import json
import os
import time
from pathlib import Path

import torch.distributed as dist
from recipe import Training

import driftsum.torch

comm, folder = driftsum.torch.init_process_group(), Path(os.environ["DRIFTSUM_CHECKPOINTS"])
(training := Training(seed=0)).model.first.requires_grad_(True)
for iteration in training.replica.iterations(9):
    # Time for the checkpoint of this iteration to be written.
    time.sleep(2)
    if iteration == 3:
        (folder / "expected.json").write_text(json.dumps(training.held()) + "\n")
        dist.barrier()
        os._exit(0)
    training.model(iteration).backward()
