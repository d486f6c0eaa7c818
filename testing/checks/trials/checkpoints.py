"""`Replica` saves checkpoints under faults, is killed as a whole, and resumes, again and again.

    python -m testing.checks.trials.checkpoints FOLDER SEED

An odd seed shards the model. With a remainder of 0 or 1 by 4 every save goes to one folder, and
otherwise each to its own. Most faults strike the replica that writes. A run must resume at the
last checkpoint that was reported as written, or a later one. One process replays every commit, and
the weights and their moving average must have its bits, also after resuming.
"""

from __future__ import annotations

import functools
import hashlib
import itertools
import os
import sys
import time
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGKILL

import torch
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import driftsum.torch
from testing.checks.faults.cluster import send
from testing.checks.trials import trial

REPLICAS, WIDTH, SAVE_EVERY, THAW_AT = 3, 64, 3, 4


def draw(seed: int) -> dict:
    size = 1 + seed % 2
    return {
        "layout": [list(range(host * size, host * size + size)) for host in range(REPLICAS)],
        "size": size,
        "rails": 1,
        "max_missing": size,
        "reuses_folder": seed % 4 < 2,
    }


def local(tensor: torch.Tensor) -> torch.Tensor:
    return (tensor.to_local() if hasattr(tensor, "to_local") else tensor).detach()


def digest(tensors) -> str:
    return hashlib.sha256(b"".join(local(it).numpy().tobytes() for it in tensors)).hexdigest()[:16]


class Training:
    """What a rank and the replay have in common. As state, it is the moving average of a shard."""

    def __init__(self, size: int, wrap: Callable = lambda net: net):
        torch.set_num_threads(1)
        torch.manual_seed(0)
        self.size = size
        self.net = wrap(nn.Sequential(nn.Linear(WIDTH, 512), nn.ReLU(), nn.Linear(512, WIDTH)))
        self.weights = list(self.net.parameters())
        self.optimizer = torch.optim.AdamW(self.weights, lr=1e-3)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.999)
        self.average = [torch.zeros_like(local(weight)) for weight in self.weights]

    def state_dict(self) -> dict:
        return {"average": self.average}

    def load_state_dict(self, state: dict) -> None:
        self.average = [tensor.clone() for tensor in state["average"]]

    def backward(self, i: int, rank: int) -> None:
        # The optimizer then gains state that a fresh one lacks.
        self.net[0].requires_grad_(self.size > 1 or i >= THAW_AT)
        rows = torch.randn(4, WIDTH, generator=torch.Generator().manual_seed(i * 64 + rank))
        nn.functional.mse_loss(self.net(rows), rows.sin()).backward()

    def update(self) -> None:
        self.optimizer.step()
        self.scheduler.step()
        for average, weight in zip(self.average, self.weights, strict=True):
            average.mul_(0.5).add_(local(weight))


def rank_main(job: dict, note: Callable) -> None:
    warnings.simplefilter("ignore")
    size, run, root = job["size"], job["run"], Path(os.environ["CHECKPOINTS"])
    comm = driftsum.torch.init_process_group(replica_size=size, timeout=120)

    def shard(net: nn.Module) -> nn.Module:
        mesh = init_device_mesh("cpu", (REPLICAS, size), mesh_dim_names=("replicate", "shard"))
        fully_shard(net[0], mesh=mesh)
        return fully_shard(net, mesh=mesh)

    it = Training(size, shard) if size > 1 else Training(size)

    def on_commit(commit: driftsum.torch.Commit) -> None:
        fields = {"replicas": list(commit.replicas), "whole": len(commit.replicas) == REPLICAS}
        state = digest([*it.weights, *it.average])
        note("commit", run=run, key=commit.iteration, state=state, **fields)
        if (done := replica.iteration) % SAVE_EVERY == 0:
            note("saving", run=run, done=done)
            if replica.save_checkpoint(root / ("0" if job["reuses_folder"] else str(done))):
                note("written", run=run, done=done)
        time.sleep(0.03)

    parts = {"state": [it.scheduler, it], "update": it.update, "on_commit": on_commit}
    replica = driftsum.torch.Replica(it.net, it.optimizer, **parts)
    if whole := [int(path.parent.name) for path in root.glob("*/.metadata")]:
        replica.load_checkpoint(root / str(max(whole)))
    if not comm.joined_late:
        note("resumed", run=run, done=replica.iteration, state=digest([*it.weights, *it.average]))
    replica.run(10**9, lambda i: it.backward(i, comm.rank))


class Resumptions(trial.Trial):
    def run(self, seconds: float) -> None:
        end, self.env["CHECKPOINTS"] = time.time() + seconds, str(self.folder / "checkpoints")
        for run in itertools.count():
            self.job["run"], self.env["DRIFTSUM_JOB"] = run, f"run {run}"
            for host, ranks in enumerate(self.layout):
                self.start(host, ranks)
            if not self.recovers() or (run and time.time() > end):
                break
            time.sleep(0.5)
            if time.time() < end:
                self.episode()
                if self.rng.random() < 0.5 and not self.recovers():
                    break
                self.await_save()
            self.harm("kill_all", list(range(REPLICAS)), name="kill_all")
            send([pid for machine in self.machines for pid in machine.processes()], SIGKILL)
            for machine in self.machines:
                machine.kill_all()
        self.log("end")

    def episode(self) -> None:
        kinds = [self.kill_ranks, self.kill_agent, self.kill_host, self.isolate, *[self.pause] * 3]
        self.await_save()
        self.play([self.rng.choice(kinds)(self.rng.choice([0, 0, 0, 1, 2]))], [0])

    def await_save(self) -> None:
        """Returns at some moment of the first replica's save, or after a second."""
        path, deadline = max(self.folder.glob("rank-0-*")), time.time() + 1
        with path.open("rb") as file:
            file.seek(0, os.SEEK_END)
            while b'"saving"' not in file.read() and time.time() < deadline:
                time.sleep(0.001)
        time.sleep(self.rng.uniform(0, 0.03 * self.job["size"]))


JOB = Resumptions


class Replay:
    """One process that averages over the same replicas."""

    def __init__(self, size: int):
        self.it, self.done = Training(size), 0

    def states(self) -> list[str]:
        tensors = [local(it).chunk(self.it.size) for it in [*self.it.weights, *self.it.average]]
        return [digest(shard) for shard in zip(*tensors, strict=True)]

    def commit(self, replicas: tuple[int, ...]) -> None:
        it, grads = self.it, {}
        for replica, shard in itertools.product(replicas, range(it.size)):
            it.optimizer.zero_grad()
            it.backward(self.done, replica * it.size + shard)
            grads[replica, shard] = [weight.grad for weight in it.weights]
        for at, weight in enumerate(it.weights):
            if weight.grad is not None:
                # With three hosts, the documented order of additions is from left to right.
                means = [sum(grads[r, s][at] for s in range(it.size)) / it.size for r in replicas]
                weight.grad = torch.from_numpy(sum(means).numpy() / len(replicas))
        it.update()
        self.done += 1


@functools.cache
def states_along(size: int, history: tuple[tuple[int, ...], ...]) -> list[list[str]]:
    """Each shard's state before the first of these commits, and after each."""
    replay = Replay(size)
    states = [replay.states()]
    for replicas in history:
        replay.commit(replicas)
        states.append(replay.states())
    return states


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    size, history, written = job["size"], (), 0
    for run in sorted({it["run"] for it in events if "run" in it}):
        of = {kind: [] for kind in ("resumed", "commit", "written", "saving")}
        for it in (it for it in events if it.get("run") == run):
            of[it["event"]].append(it)
        starts = {it["done"] for it in of["resumed"]}
        if len(starts) != 1 or not written <= (start := min(starts)) <= len(history):
            yield f"run {run} resumed at {starts}, though {written} was reported as written"
            return
        members = {it["key"]: tuple(it["replicas"]) for it in of["commit"]}
        if sorted(members) != list(range(start, start + len(members))):
            yield f"run {run} resumed at {start}, and skipped or repeated an iteration"
            return
        history = history[:start] + tuple(members[key] for key in sorted(members))
        states = states_along(size, history)
        for it in [*of["resumed"], *of["commit"]]:
            done = it["done"] if "done" in it else it["key"] + 1
            if it["state"] != states[done][it["rank"] % size]:
                yield f"one process would have another state: {it}"
                return
            if "key" in it and (
                tuple(it["replicas"]) != history[it["key"]] or not it["replicas"][1:]
            ):
                yield f"wrong replicas: {it}"
        written = max([start, *(it["done"] for it in of["written"])])
        # At most one save is cut short by the end of the run, and one by each fault.
        tried = len({it["done"] for it in of["saving"]})
        if tried > 8 and not of["written"]:
            yield f"run {run} wrote none of {tried} checkpoints"
        counts.update(steps=len(members), runs=1)


FORGERIES = [
    ("commit", "state", lambda _: "0"),
    ("commit", "replicas", lambda replicas: replicas[1:]),
    ("resumed", "state", lambda _: "0"),
    ("resumed", "done", lambda done: done + 1),
    ("written", "done", lambda done: done + 10**6),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.checkpoints"))
