"""Runs after.py, and kills rank 3 once, in the middle of step 15."""

import itertools
import os
import runpy
import signal

import torch

backward, steps = torch.Tensor.backward, itertools.count(1)


def backward_or_die(loss):
    if next(steps) == 15:
        os.kill(os.getpid(), signal.SIGKILL)
    backward(loss)


if os.environ["RANK"] == "3" and os.environ["DRIFTSUM_RESTARTS"] == "0":
    torch.Tensor.backward = backward_or_die
runpy.run_path("after.py")
