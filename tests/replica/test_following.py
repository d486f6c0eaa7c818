"""A replica that is late, paused or killed replays the updates it has missed, to the same bits.

The ranks wait for each other by files, so no verdict depends on speed.
"""

import os
import signal
import time

import pytest

torch = pytest.importorskip("torch")

from harness import HANG_SECONDS, MEMORY, pause, until, until_stopped  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import batch, die, replace, started  # noqa: E402

from driftsum.torch import Replica  # noqa: E402
from driftsum.torch._replica import following  # noqa: E402

# The first iteration with a grace, so every replica is in it.
FAULT = 2


class Counting(nn.Module):
    """Its buffer is each replica's own."""

    def __init__(self):
        super().__init__()
        self.register_buffer("seen", torch.zeros(8))

    def forward(self, inputs):
        self.seen += inputs.detach().sum(0)
        return inputs


def build(shards):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), Counting(), nn.Linear(8, 2))
    if shards > 1:
        mesh = init_device_mesh("cpu", (3, shards), mesh_dim_names=("replicate", "shard"))
        for module in (model[0], model[3], model):
            fully_shard(module, mesh=mesh)
    return model


def train(folder, shards, fault, *, scales=False, hook=None, count=1000):
    """The last rank meets the `fault`. All stop once its replica is back, or at `count`."""
    comm, model = MEMORY.comm, build(shards)
    following._AWAITED_S = HANG_SECONDS
    optimizer = optim.AdamW([{"params": model[0].parameters()}, {"params": model[1:].parameters()}])
    scheduler = optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    scaler = torch.amp.GradScaler("cpu", growth_interval=2, enabled=scales)
    commits, steps, was_out, loads = [], [], [], []
    optimizer.register_step_post_hook(lambda *_: steps.append(replica.iteration))

    def body(iteration):
        if comm.rank == comm.world_size - 1 and iteration >= FAULT and not was_out:
            was_out.append(True)
            fault()
        # Each iteration leaves time for a snapshot, however busy the machine is.
        time.sleep(0.3 * (iteration > FAULT))
        optimizer.param_groups[1]["weight_decay"] = 0.1 * (iteration % 3)
        loss = model(batch(iteration, comm.rank)).square().mean()
        # The scaler then skips an update that the follower has missed.
        scaler.scale(loss * (torch.inf if scales and iteration == FAULT + 1 else 1)).backward()
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(model.parameters(), 0.01)

    def on_commit(commit):
        commits.append(commit.iteration)
        if hook:
            hook(model)
        if commit.iteration > FAULT + 1 and 2 not in commit.replicas:
            (folder / "gone on").touch()
        if (folder / "gone on").exists() and len(commit.replicas) == 3:
            replica.stop()

    replica = Replica(model, optimizer, state=[scheduler, scaler], on_commit=on_commit, follow=True)
    load = replica._healing.load
    replica._healing.load = lambda saved: loads.append(load(saved))
    replica.run(count, body)
    moments = [it for own in optimizer.state.values() for it in own.values()]
    tensors = *model.parameters(), *model[1].buffers(), *moments
    return {
        "state": [
            [getattr(it, "_local_tensor", it).tolist() for it in tensors],
            *(replica.iteration, scheduler.state_dict(), scaler.state_dict()),
            [it["lr"] for it in optimizer.param_groups],
        ],
        "replayed": sorted(set(steps) - set(commits)),
        "heals": len(loads),
        "follows": replica._training.following._is_on,
    }


def start(launch, shards):
    layout = [[rank] for rank in range(3 * shards)]
    return started(launch, layout, replica_size=shards, max_missing=shards, patience=HANG_SECONDS)


def same_bits(results, shards):
    """Gives the last rank's."""
    for rank, own in enumerate(results):
        assert own["state"] == results[rank % shards]["state"], f"rank {rank} differs"
    return results[-1]


def late(folder):
    return lambda: until((folder / "gone on").exists)


@pytest.mark.parametrize(("shards", "scales"), [(1, False), (1, True), (2, False)])
def test_a_late_replica_takes_no_state(launch, tmp_path, shards, scales):
    job = start(launch, shards)
    results = job.run(lambda _: train(tmp_path, shards, late(tmp_path), scales=scales))
    own = same_bits(results, shards)
    assert len(own["replayed"]) >= 2 and own["heals"] == 0 and own["follows"]


@pytest.mark.parametrize("shards", [1, 2])
def test_a_paused_host_takes_no_state(launch, tmp_path, shards):
    def stop():
        pause(MEMORY.comm.agent_pid)
        (tmp_path / "agent").write_text(str(MEMORY.comm.agent_pid))
        os.kill(os.getpid(), signal.SIGSTOP)

    job = start(launch, shards)
    job.start(lambda _: train(tmp_path, shards, stop))
    late(tmp_path)()
    until_stopped(job[3 * shards - 1].process.pid)
    os.kill(int((tmp_path / "agent").read_text()), signal.SIGCONT)
    job[3 * shards - 1].resume()
    own = same_bits(job.results(), shards)
    assert len(own["replayed"]) >= 2 and own["heals"] == 0 and own["follows"]


@pytest.mark.parametrize("shards", [1, 2])
def test_a_replacement_follows_from_a_snapshot(launch, tmp_path, shards):
    def script(_):
        return train(tmp_path, shards, lambda: die(3 * shards - 1))

    job, last = start(launch, shards), 3 * shards - 1
    job.start(script)
    late(tmp_path)()
    replace(job, last)
    job[last].start(script)
    own = same_bits(job.results(), shards)
    assert own["replayed"] and own["heals"] >= 1 and own["follows"]


def test_a_loop_waits_for_a_replica_that_is_late_in_its_last_iterations(launch, tmp_path):
    job = start(launch, 1)
    results = job.run(lambda _: train(tmp_path, 1, late(tmp_path), count=FAULT + 3))
    assert same_bits(results, 1)["replayed"][-3:] == [FAULT, FAULT + 1, FAULT + 2]


def test_a_script_that_changes_weights_elsewhere_heals_from_then_on(launch, tmp_path):
    def shrink(model):
        model[0].weight.data.mul_(0.5)

    results = start(launch, 1).run(lambda _: train(tmp_path, 1, late(tmp_path), hook=shrink))
    assert same_bits(results, 1)["heals"] >= 1
    assert not any(it["follows"] for it in results)
