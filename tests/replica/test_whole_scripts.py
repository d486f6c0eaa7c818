"""Scripts that keep the contract end as an undisturbed run does when a rank is killed."""

import copy
import random

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import MEMORY  # noqa: E402
from scripts import assert_same_with_kills, finish, linear, loss, mean, point, run  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def learn(model, iteration, target=0.0, phase="body"):
    point(f"{phase} {iteration}")
    loss(model, iteration, target).backward()


def iterator_in_a_variable():
    """As under a progress bar. `break` leaves it open."""
    model, replica = linear()
    steps = replica.iterations(9)
    for i in steps:
        if i == 2:
            break
        learn(model, i)
    steps = replica.iterations(7)
    for i in steps:
        learn(model, i, target=1.0)
    return finish(replica, model)


def two_phases_on_one_line():
    model, replica = linear()
    for target, stops_at in ((0.0, 2), (1.0, None)):
        for i in replica.iterations(8):
            if i == stops_at:
                break
            learn(model, i, target)
    return finish(replica, model)


def epochs_counted_from_the_iteration():
    model, replica = linear()
    while replica.iteration < 8:
        replica.run(replica.iteration + 2, lambda i: learn(model, i))
        mean(loss(model, 99))
    return finish(replica, model)


def ddp_pretrains_and_then_fine_tunes():
    torch.manual_seed(0)
    trunk = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Tanh())
    model = nn.parallel.DistributedDataParallel(nn.Sequential(trunk, nn.Linear(16, 8)))
    replica = Replica(model, optim.Adam(model.parameters(), lr=0.02))
    for i in replica.iterations(100):
        (own := loss(model, i)).backward()
        if mean(own) < 0.03:
            break
    assert 0 < replica.iteration < 100

    model = nn.Sequential(trunk, nn.Linear(16, 2))
    optimizer = optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    replica = Replica(model, optimizer, state=[optim.lr_scheduler.ExponentialLR(optimizer, 0.9)])
    for i in replica.iterations(8):
        learn(model, i, target=1.0)
    return finish(replica, model)


class Patience(dict):
    state_dict, load_state_dict = lambda self: dict(self), dict.update


def early_stop_with_shared_patience():
    """The kill comes in the very iteration that decides to stop."""
    model, replica = linear(lr=0.3, state=[patience := Patience(best=1e9, bad=0)])
    for i in replica.iterations(200):
        point(f"body {3 + patience['bad']}")
        held_out = mean(loss(model, 99, target=0.3))
        patience["bad"] += held_out >= patience["best"]
        patience["best"] = min(patience["best"], held_out)
        loss(model, i, target=1.0).backward()
        if patience["bad"] == 2:
            replica.stop()
    assert replica.iteration < 200
    return finish(replica, model)


def later_replica_goes_back():
    """A buffer that isn't persistent has first changed since the save, and must go back too."""
    torch.manual_seed(0)
    model = nn.Linear(8, 8)
    model.register_buffer("scale", torch.ones(()), persistent=False)
    replica = Replica(model, optim.SGD(model.parameters(), lr=0.1))
    replica.run(2, lambda i: learn(model, i))
    replica.save_checkpoint("saved")
    replica.run(3, lambda _: model.scale.mul_(3))
    replica = Replica(model, optim.SGD(model.parameters(), lr=0.01))
    replica.load_checkpoint("saved")
    replica.run(6, lambda i: learn(model, i, model.scale))
    assert model.scale == 1
    return finish(replica, model)


def named_loops_with_one_count():
    """Only the job's first processes take the first."""
    model, replica = linear()
    if not MEMORY.comm.joined_late:
        replica.run(6, lambda _: replica.stop(), name="trial")
    replica.run(6, lambda i: learn(model, i), name="training")
    return finish(replica, model)


def one_rank_stops():
    model, replica = linear()
    for i in replica.iterations(9):
        learn(model, i)
        if (i, replica.index) == (4, 0):
            replica.stop()
    assert replica.iteration == 5
    return finish(replica, model)


@pytest.mark.parametrize(
    "script",
    [
        iterator_in_a_variable,
        two_phases_on_one_line,
        epochs_counted_from_the_iteration,
        ddp_pretrains_and_then_fine_tunes,
        early_stop_with_shared_patience,
        later_replica_goes_back,
        named_loops_with_one_count,
        one_rank_stops,
    ],
)
def test_a_kill_changes_nothing(launch, tmp_path, script):
    assert not assert_same_with_kills(launch, tmp_path, script, [(1, "body 4")]).errors


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize("is_ddp", [False, True])
def test_a_batch_norms_statistics_are_alike_in_all_replicas(launch, tmp_path, is_ddp, victim):
    """So a moving average may copy them, and an evaluation is an undisturbed run's."""

    def script():
        def update():
            optimizer.step()
            average.update_parameters(inner)

        torch.manual_seed(0)
        inner = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8))
        model = nn.parallel.DistributedDataParallel(inner) if is_ddp else inner
        average, optimizer = optim.swa_utils.AveragedModel(inner), optim.SGD(model.parameters())
        replica = Replica(model, optimizer, update=update, state=[average])
        replica.run(6, lambda i: learn(model, i))
        return finish(replica, inner, average), inner[1].running_mean.tolist()

    outcome = assert_same_with_kills(launch, tmp_path, script, [(victim, "body 4")])
    assert outcome.results[0] == outcome.results[1] and any(outcome.results[0][1])


def test_hsdp_with_accumulation_an_average_and_checkpoints(launch, tmp_path):
    def script():
        torch.manual_seed(0)
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 8))
        average = copy.deepcopy(model).requires_grad_(False)
        for module in (model[0], model, average):
            fully_shard(module, mesh=mesh)
        optimizer = optim.AdamW(model.parameters(), lr=0.01)
        scheduler = optim.lr_scheduler.StepLR(optimizer, 3, 0.5)

        @torch.no_grad()
        def update():
            optimizer.step()
            scheduler.step()
            for slow, fast in zip(average.parameters(), model.parameters(), strict=True):
                slow.lerp_(fast, 0.1)

        def body(i):
            for micro in (0, 1):
                model.set_requires_gradient_sync(micro == 1)
                learn(model, 2 * i + micro)
            nn.utils.clip_grad_norm_(model.parameters(), 0.1)

        def on_commit(_):
            if replica.iteration % 4 == 0:
                with torch.no_grad():
                    mean(loss(average, 99))
                replica.save_checkpoint(f"saved/{replica.iteration}")

        state = [scheduler, average]
        replica = Replica(model, optimizer, update=update, state=state, on_commit=on_commit)
        replica.run(10, body)
        return finish(replica, model, average)

    assert_same_with_kills(launch, tmp_path, script, [(3, "body 11")], ranks=4, replica_size=2)
    assert len(list(tmp_path.glob("disturbed/saved/[48]/.metadata"))) == 2


def every_kind_of_loop():
    torch.manual_seed(0)
    trunk, head = nn.Sequential(nn.Linear(8, 16), nn.Dropout(0.2), nn.Tanh()), nn.Linear(16, 2)
    model = nn.Sequential(trunk, nn.Linear(16, 8))
    if MEMORY.comm.replica_size > 1:
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        for it in (trunk, model[1], head):
            fully_shard(it, mesh=mesh)
    torch.manual_seed(1 + dist.get_rank())

    def body(phase, i, target):
        point(f"{phase} {i} begins")
        # From the global generator, which the script never seeds from `i`.
        (model(torch.randn(4, 8)) - target).square().mean().backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        point(f"{phase} {i} ends")

    def on_commit(commit):
        point(f"commit {commit.iteration}")
        if replica.iteration == 5:
            replica.stop()

    @torch.no_grad()
    def evaluate():
        point(f"evaluation {replica.iteration}")
        return mean(model(torch.randn(4, 8)).square().mean())

    optimizer = optim.Adam(model.parameters(), 0.01)
    state = [optim.lr_scheduler.StepLR(optimizer, 2, 0.9)]
    replica = Replica(model, optimizer, state=state, on_commit=on_commit)
    replica.run(20, lambda i: body("stopped by on_commit", i, 0.0))
    point("after the stop")
    for i in replica.iterations(20):
        if i == 8:
            point("break")
            break
        body("broken", i, 1.0)
    point("after the break")
    losses = []
    while replica.iteration < 12:
        replica.run(replica.iteration + 2, lambda i: body("epochs", i, -1.0))
        optimizer.param_groups[0]["lr"] *= 0.5
        point(f"epoch {replica.iteration}")
        losses.append(replica.record(evaluate))
    replica.wait_for_all(20)
    point("after the wait")

    def last(i):
        body("stopped by a body", i, 2.0)
        if i == 3:
            replica.stop()

    old, model = model, nn.Sequential(trunk, head)
    replica = Replica(model, optim.SGD(model.parameters(), 0.1, momentum=0.9))
    replica.run(20, last)
    point("after the last loop")
    return finish(replica, old, head), losses


PARTS = 4


@pytest.mark.parametrize("part", range(PARTS))
@pytest.mark.parametrize(("ranks", "size"), [(3, 1), (4, 2)], ids=["whole", "sharded"])
def test_a_kill_at_any_point_changes_nothing(launch, tmp_path, ranks, size, part):
    """Then come pairs of kills within one replica, so that another always keeps the state."""
    settings = {"ranks": ranks, "replica_size": size, "restarts": 4}
    calm = run(launch, tmp_path / "calm", every_kind_of_loop, **settings)
    assert None not in calm.results and not calm.errors and len(calm.points) > 50
    draw = random.Random(part)
    plans = [[(draw.randrange(ranks), it)] for it in calm.points[part::PARTS]]
    for _ in range(3):
        first = draw.randrange(0, ranks, size)
        plans.append([(first + draw.randrange(size), it) for it in draw.sample(calm.points, 2)])
    for number, kills in enumerate(plans):
        outcome = run(launch, tmp_path / str(number), every_kind_of_loop, kills=kills, **settings)
        assert outcome.results == calm.results, (kills, outcome.errors)
