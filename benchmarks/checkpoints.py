"""For how long a checkpoint of 1 GB holds training up: `python checkpoints.py FOLDER [WAY...]`.

Four ranks on this machine each have the whole state, as under DDP. Each way saves five times, and
prints the seconds of each, for the slowest rank. The first includes the page faults of new memory.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WAYS = {
    "automatic": "DRIFTSUM_CHECKPOINTS: the longest step of each interval",
    "save_checkpoint": "Replica.save_checkpoint, which returns once the files are on the disk",
    "gloo": "PyTorch's own save on Gloo, likewise",
}
RANKS, SAVES, TENSORS, BYTES, EVERY_S = 4, 5, 64, 10**9, 3


def rank_main(way: str, folder: Path) -> None:
    import torch
    import torch.distributed as dist
    import torch.distributed.checkpoint as dcp

    import driftsum.torch

    class Ballast:
        def state_dict(self) -> dict[str, torch.Tensor]:
            return tensors

        def load_state_dict(self, state: dict[str, torch.Tensor]) -> None:
            tensors.update(state)

    tensors = {str(it): torch.full((BYTES // 4 // TENSORS,), 1.0 + it) for it in range(TENSORS)}
    if way == "gloo":
        dist.init_process_group("gloo")
        save = lambda to: dcp.save(tensors, checkpoint_id=to)  # noqa: E731
    else:
        driftsum.torch.init_process_group(replica_size=1)
        model, times = torch.nn.Linear(1, 1), []
        optimizer = torch.optim.SGD(model.parameters())
        replica = driftsum.torch.Replica(model, optimizer, state=[Ballast()], compare_every=10**9)
        save = replica.save_checkpoint

        def body(_: int) -> None:
            times.append(time.monotonic())
            model(torch.ones(1)).backward()
            time.sleep(0.01)
            if way != "automatic" or times[-1] > times[0] + (SAVES + 0.9) * EVERY_S:
                replica.stop()

        replica.run(10**9, body)
    if way == "automatic":
        # `Replica` compares the replicas in its first iterations.
        steps = torch.tensor(times, dtype=torch.float64).diff()[20:]
        dist.all_reduce(steps, dist.ReduceOp.MAX)
        seconds = steps[steps.topk(SAVES).indices.sort().values] - steps.median()
    else:
        seconds = torch.zeros(SAVES)
        for number in range(SAVES):
            dist.barrier()
            began = time.monotonic()
            save(folder / str(number))
            seconds[number] = time.monotonic() - began
        dist.all_reduce(seconds, dist.ReduceOp.MAX)
    if dist.get_rank() == 0:
        print(f"{way:16}", *(f"{it:.3f}" for it in seconds))
    dist.destroy_process_group()


def main(root: str, *ways: str) -> None:
    for way in ways or WAYS:
        with tempfile.TemporaryDirectory(dir=root) as folder:
            env = dict(os.environ)
            if way == "automatic":
                env |= {"DRIFTSUM_CHECKPOINTS": folder, "DRIFTSUM_CHECKPOINT_EVERY": str(EVERY_S)}
            launcher = [Path(sys.executable).with_name("driftsum"), "run", f"-n{RANKS}", "--"]
            subprocess.run(
                [*launcher, sys.executable, __file__, "--rank", way, folder], env=env, check=True
            )
            assert list(Path(folder).glob("*/whole" if way == "automatic" else "*/.metadata"))


if __name__ == "__main__":
    if sys.argv[1:2] == ["--rank"]:
        rank_main(sys.argv[2], Path(sys.argv[3]))
    elif sys.argv[1:] and set(sys.argv[2:]) <= set(WAYS):
        main(*sys.argv[1:])
    else:
        sys.exit("\n".join([__doc__, *(f"{way:16} {text}" for way, text in WAYS.items())]))
