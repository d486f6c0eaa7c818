"""The soak's model, its training program, and the replay that judges it.

The weights are integers modulo a prime, so a replay needs no order of additions. Every gradient
depends on its step, its rank and all shards, so one wrong term changes all later weights.
"""

import json
import os
import sys
import time
import zlib
from pathlib import Path

import numpy as np

import driftsum

REPLICAS, SHARDS, SHARD_SIZE, PRIME = 3, 4, 4096, 2**31 - 1
ITERATION_S = 0.25


def first_weights():
    return np.arange(SHARDS * SHARD_SIZE, dtype=np.int64).reshape(SHARDS, SHARD_SIZE)


def gradient_of(weights, step, replica, shard):
    mixed = weights[shard] * (step + 2) + np.roll(weights.sum(axis=0), replica + 1)
    return (mixed + replica) % PRIME


def train(folder, checkpoint_every):
    """One rank. It starts from the last checkpoint, and runs until the file `stop` appears."""
    comm = driftsum.init(replica_size=SHARDS, max_missing=SHARDS)
    mates = comm.group(range(comm.replica * SHARDS, (comm.replica + 1) * SHARDS))
    copies = comm.group(range(comm.shard, comm.world_size, SHARDS))
    run = int(os.environ["DRIFTSUM_RUN"])
    log = os.open(folder / "commits", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def record(**row):
        os.write(log, f"{json.dumps({'time': time.time(), 'run': run, **row})}\n".encode())

    state = {"shard": first_weights()[comm.shard], "step": 0, "is_done": 0}
    if not comm.joined_late and (saved := sorted(folder.glob("checkpoint-*.npy"))):
        saved_run, step = map(int, saved[-1].stem.split("-")[1:])
        state.update(shard=np.load(saved[-1])[comm.shard], step=step)
        record(resumed=[saved_run, step])
    comm.share_state(lambda: state, state.update)

    def update():
        shard, step = (state["shard"] + gradient) % PRIME, state["step"]
        state.update(shard=shard, step=step + 1, is_done=int(stop[0]))
        record(step=step, rank=comm.rank, replicas=list(it.replicas), crc=zlib.crc32(shard))

    weights = first_weights()
    while not state["is_done"]:
        with comm.iteration(update) as it:
            mates.all_gather(weights.reshape(-1), state["shard"])
            time.sleep(ITERATION_S)
            gradient = gradient_of(weights, state["step"], comm.replica, comm.shard)
            copies.all_reduce(gradient)
            stop = np.array([(folder / "stop").exists()], np.int64)
            comm.all_reduce(stop)
        # `weights` are those from before this iteration.
        step = state["step"] - 1
        if it.committed and comm.rank == it.members[0] and step % checkpoint_every == 0:
            np.save(draft := folder / f"draft-{os.getpid()}.npy", weights)
            draft.rename(folder / f"checkpoint-{run:04}-{step:09}.npy")
    comm.close()


def replay(rows):
    """Checks every rank's weights after each of its commits, in every run.

    Returns the replicas of each step that the final weights rest on.
    """
    histories = {}
    for run in sorted({row["run"] for row in rows}):
        starts = {tuple(row["resumed"]) for row in rows if row["run"] == run and "resumed" in row}
        assert len(starts) <= 1, f"the ranks of run {run} loaded different checkpoints: {starts}"
        history = [it for source, step in starts for it in histories[source][:step]]
        weights = first_weights()
        for step, replicas in enumerate(history):
            weights = advance(weights, step, replicas)
        commits = [row for row in rows if row["run"] == run and "step" in row]
        for row in sorted(commits, key=lambda row: row["step"]):
            if row["step"] == len(history):
                weights = advance(weights, row["step"], row["replicas"])
                history.append(row["replicas"])
            assert (row["step"], row["replicas"]) == (len(history) - 1, history[-1]), row
            assert row["crc"] == zlib.crc32(weights[row["rank"] % SHARDS]), f"wrong weights: {row}"
        histories[run] = history
    return history


def advance(weights, step, replicas):
    sums = [
        sum(gradient_of(weights, step, it, shard) for it in replicas) for shard in range(SHARDS)
    ]
    return (weights + sums) % PRIME


if __name__ == "__main__":
    train(Path(sys.argv[1]), int(sys.argv[2]))
