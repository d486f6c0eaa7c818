"""A `Replica` whose job has saved itself resumes exactly, with no line in its script."""

import contextlib
import json
import subprocess
import threading
from pathlib import Path

import pytest
from harness import MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from earlier.recipe import Training, plain  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import PAIRS, batch, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def script(last=12, at_body=lambda iteration: None, width=8):
    """Two loops with a recorded evaluation between them. All replicas get the same data."""
    torch.manual_seed(0)
    model, size = nn.Sequential(nn.Linear(8, width), nn.Dropout(0.2)), MEMORY.comm.replica_size
    if size > 1:
        shape, names = (dist.get_world_size() // size, size), ("replicate", "shard")
        fully_shard(model, mesh=init_device_mesh("cpu", shape, mesh_dim_names=names))
    else:
        model = nn.parallel.DistributedDataParallel(model)
    optimizer = optim.AdamW(model.parameters(), lr=0.1)
    replica = Replica(model, optimizer, state=[optim.lr_scheduler.StepLR(optimizer, 3, 0.5)])
    ran = []

    def body(iteration):
        at_body(iteration)
        ran.append(iteration)
        model(batch(iteration, MEMORY.comm.shard)).square().mean().backward()

    def evaluate():
        at_body("evaluation")
        ran.append("evaluation")
        return 0.25

    replica.run(4, body)
    factor = replica.record(evaluate)
    optimizer.param_groups[0]["weight_decay"] *= factor
    replica.run(last, body)
    assert replica.wait_for_all(0) == []
    return ran, plain([model.state_dict(), optimizer.state_dict()])


def crash_in(iteration, launch, folder, size):
    """Leaves a checkpoint of exactly that iteration, since each body waits for its own."""

    def at_body(number):
        commits = MEMORY.comm.committed
        # A commit is not saved while the last is being written. The files come first, since a
        # writer's thread has no name until it has begun to run.
        if commits > 1:
            until(lambda: list(folder.glob(f"iteration-{commits:09}-*/whole")))
        until(lambda: not is_writing())
        if number == iteration:
            (folder / f"stands {dist.get_rank()}").touch()
            threading.Event().wait()

    layout = PAIRS if size == 2 else [[0], [1]]
    job = started(launch, layout, replica_size=size, checkpoints=folder, checkpoint_every="1ns")
    job.start(lambda _: script(at_body=at_body))
    until(lambda: len(list(folder.glob("stands *"))) == 2 * size or job[0].is_done())
    assert not job[0].is_done(), job[0].result()
    job.destroy()


def is_writing():
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text() == "driftsum-save\n":
                return True
    return False


@pytest.mark.parametrize(
    ("size", "layout", "iteration"),
    [(1, [[0], [1]], 7), (1, [[0, 1], [2, 3]], 3), (2, PAIRS, 7), (2, [[0, 1]], 7)],
    ids=["DDP", "more replicas, in the first loop", "HSDP", "fewer sharded replicas"],
)
def test_a_script_resumes_exactly_and_repeats_nothing(launch, tmp_path, size, layout, iteration):
    crash_in(iteration, launch, tmp_path, size)
    whole = started(launch, layout, replica_size=size).run(lambda _: script())
    job = started(launch, layout, replica_size=size, checkpoints=tmp_path)
    rest = [(ran[ran.index(iteration) :], state) for ran, state in whole]
    assert job.run(lambda _: script()) == rest


def test_a_script_may_resume_with_a_greater_count_but_not_with_another_model(launch, tmp_path):
    crash_in(7, launch, tmp_path, 1)
    job = started(launch, [[0]], checkpoints=tmp_path)
    with pytest.raises(driftsum.Mismatch, match="does not fit this rank"):
        job.run(lambda _: script(width=9))
    job.destroy()
    ((ran, _),) = started(launch, [[0]], checkpoints=tmp_path).run(lambda _: script(last=15))
    assert ran == list(range(7, 15))


def test_a_script_whose_count_has_been_reached_trains_no_more(launch, tmp_path):
    crash_in(7, launch, tmp_path, 1)
    _, (_, state) = started(launch, [[0], [1]]).run(lambda _: script(last=7))
    for last in 7, 6:
        job = started(launch, [[0], [1]], checkpoints=tmp_path)
        assert job.run(lambda _, last=last: script(last)) == [([], state)] * 2
        job.destroy()


@pytest.mark.parametrize("size", [1, 2])
def test_the_stored_sample_of_the_first_format_resumes(launch, tmp_path, size):
    def resume(_):
        training = Training(seed=1)
        for _ in training.replica.iterations(9):
            return training.held()

    archive = Path(__file__).parent / "earlier/automatic-1.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    folder = tmp_path / str(size)
    expected = json.loads((folder / "expected.json").read_text())
    job = started(launch, [list(range(size))], replica_size=size, checkpoints=folder)
    assert job.run(resume) == [expected] * size
