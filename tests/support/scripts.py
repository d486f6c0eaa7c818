"""Runs a whole training script in forked ranks, and starts a new process for each rank that fails.

    outcome = run(script, ranks=2, kills={1: "body 3"})

The script is a function without arguments, which calls `point(name)` wherever it may be killed.
Unlike a function of the harness's, it ends its process, and so has an exit code.
"""

import gc
import hashlib
import os
import signal
import time
from dataclasses import dataclass
from pathlib import Path

import torch
import torch.distributed as dist
from harness import HANG_SECONDS, MEMORY, Crash
from torch import nn

import driftsum.torch


@dataclass
class Outcome:
    results: list
    """Each rank's, or None if its last process has failed."""
    errors: list[str]
    """Of all processes, as "Class: text"."""
    points: list[str]
    """Those that the first rank has passed, in order."""


def point(name):
    """Each kill comes once in a job."""
    rank, folder = MEMORY.comm.rank, MEMORY.folder
    if rank == 0:
        with (folder / "points").open("a") as file:
            print(name, file=file)
    marker = folder / f"killed {rank} at {name}"
    if (rank, name) in MEMORY.kills and not marker.exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)


def run(launch, folder: Path, script, ranks=2, kills=(), restarts=2, **settings) -> Outcome:
    """`kills` are pairs of a rank and a point. Each rank is started again `restarts` times."""
    folder.mkdir()
    settings = {"replica_size": 1, "patience": HANG_SECONDS, "replacements": True} | settings
    job = launch([list(range(ranks))], init=False, **settings)

    def start(rank):
        def main(_, settings=job[rank].settings, is_first=lives[rank] == restarts):
            # Or the interpreter's exit takes a second, to collect PyTorch's own objects.
            gc.freeze()
            torch.set_num_threads(1)
            os.chdir(folder)
            MEMORY.folder, MEMORY.kills = folder, set(kills)
            try:
                MEMORY.comm = driftsum.torch.init_process_group(**settings)
                # `Replica` must not take the harness's question for the script's.
                if not (is_first or MEMORY.comm._joined_late):
                    raise RuntimeError("the job has lost its state, and would begin again")
                result = script()
                dist.destroy_process_group()
            except Exception as error:
                with (folder / "errors").open("a") as file:
                    print(f"{type(error).__name__}: {error}".replace("\n", " "), file=file)
                raise Crash from error
            return result

        job[rank].start(main)

    results, lives = [None] * ranks, dict.fromkeys(range(ranks), restarts)
    for rank in lives:
        start(rank)
    deadline = time.monotonic() + HANG_SECONDS
    while lives:
        assert time.monotonic() < deadline, f"ranks {list(lives)} hang: {_lines(folder, 'errors')}"
        time.sleep(0.01)
        for rank in [it for it in lives if job[it].is_done()]:
            try:
                results[rank] = job[rank].result()
                assert job[rank].exit() == 0
                del lives[rank]
            except (EOFError, ConnectionError):
                assert job[rank].process.wait(HANG_SECONDS) != 0
                if not lives[rank]:
                    del lives[rank]
                    continue
                lives[rank] -= 1
                job._ranks[rank] = job.spawn(job[rank].settings)
                start(rank)
    job.destroy()
    assert len(list(folder.glob("killed *"))) == len(kills), ("a kill never came", kills)
    return Outcome(results, _lines(folder, "errors"), _lines(folder, "points"))


def assert_same_with_kills(launch, folder, script, kills, **settings) -> Outcome:
    """All ranks get an undisturbed run's results. Gives the outcome of the run with the kills."""
    calm = run(launch, folder / "calm", script, **settings)
    assert None not in calm.results and not calm.errors, calm.errors
    disturbed = run(launch, folder / "disturbed", script, kills=kills, **settings)
    assert disturbed.results == calm.results, disturbed.errors
    return disturbed


def _lines(folder, name):
    return path.read_text().splitlines() if (path := folder / name).exists() else []


def linear(lr=0.1, **options):
    """A model that all processes build alike, and its `Replica`."""
    torch.manual_seed(0)
    model = nn.Linear(8, 8)
    return model, driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr), **options)


def inputs(iteration):
    generator = torch.Generator().manual_seed(100 * iteration + dist.get_rank())
    return torch.randn(8, 8, generator=generator)


def loss(model, iteration, target=0.0):
    return (model(inputs(iteration)) - target).square().mean()


def mean(value):
    dist.all_reduce(value := value.detach().clone(), dist.ReduceOp.AVG)
    return value.item()


def finish(replica, *models):
    """The iteration, and a hash of this rank's part of the models."""
    assert replica.wait_for_all(HANG_SECONDS) == []
    parts = [getattr(it, "_local_tensor", it) for model in models for it in model.parameters()]
    data = torch.cat([it.detach().flatten() for it in parts]).numpy().tobytes()
    return replica.iteration, hashlib.sha1(data).hexdigest()[:12]
