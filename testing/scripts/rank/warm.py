"""Imports the frameworks once, and forks a rank for each stub that calls.

Imports take a new process several times as long as a whole script does. Driftsum's own are left to
each rank, since an adapter's import patches its framework.
"""

import contextlib
import gc
import importlib
import json
import os
import select
import signal
import socket
import sys

import numpy as np
import torch

MODULES = {
    "replica": ["torch._dynamo", "torch.distributed.checkpoint", "torch.distributed.fsdp"],
    "accelerate": ["accelerate", "safetensors.torch"],
    "lightning": ["lightning", "torchmetrics"],
    "trainer": ["transformers.trainer"],
}


def await_fork(listener: socket.socket, fronts: list[str]) -> None:
    """Returns only in a rank. The server itself ends with its standard input."""
    for front in ("replica", *fronts):
        for module in MODULES[front]:
            importlib.import_module(module)
    gc.freeze()  # Or each rank would walk, and so copy, all that has been imported.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    with listener:
        while True:
            if 0 in select.select([0, listener.fileno()], [], [])[0]:
                os._exit(0)
            stub = listener.accept()[0]
            if os.fork() == 0:
                break
            stub.close()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    with stub:
        request, outputs, _, _ = socket.recv_fds(stub, 1 << 20, 2)
        if rank := os.fork():
            _report_and_exit(rank, stub)
        try:
            _take_the_place_of(outputs, *json.loads(request))
            stub.send(b"ready")
        except (OSError, json.JSONDecodeError):  # The stub has been killed already.
            os._exit(1)


def _report_and_exit(rank: int, stub: socket.socket) -> None:
    """Only a parent can learn an exit status. It also ends the rank if the stub is killed."""
    with contextlib.suppress(OSError):
        if stub.fileno() in select.select([stub.fileno(), os.pidfd_open(rank)], [], [])[0]:
            os.kill(rank, signal.SIGKILL)
        stub.send(b"%d" % os.waitstatus_to_exitcode(os.waitpid(rank, 0)[1]))
    os._exit(0)


def _take_the_place_of(outputs: list[int], stub: int, cwd: str, variables: dict[str, str]) -> None:
    os.setpgid(0, stub)
    os.chdir(cwd)
    os.environ.clear()
    os.environ.update(variables)
    for number, descriptor in enumerate([os.open(os.devnull, os.O_RDONLY), *outputs]):
        os.dup2(descriptor, number)
        os.close(descriptor)
    # Separate processes draw different numbers unless the script seeds them.
    np.random.seed()
    torch.default_generator.seed()
    if utilities := sys.modules.get("lightning.pytorch.utilities"):
        # Lightning reads this as it is imported.
        utilities.rank_zero_only.rank = int(os.environ["RANK"])
