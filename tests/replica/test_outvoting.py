"""A rank whose values differ from most others' is healed. A script's differences end the job."""

import logging

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import HANG_SECONDS, MEMORY  # noqa: E402
from ports import free_port  # noqa: E402
from scripts import finish, loss  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import DeviceMesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import die, replace, start, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def flip(tensor):
    getattr(tensor, "_local_tensor", tensor).data.view(torch.int32)[1, 2] ^= 1 << 22


def train(spoil=lambda *_: None, count=12, inside=None):
    """Gives what `finish` does, and this rank's warnings. `spoil` runs after every update."""
    torch.manual_seed(0)
    model, warned = nn.Linear(8, 8), []
    if (size := MEMORY.comm.replica_size) > 1:
        group = dist.new_subgroups(size, backend=inside)[0]
        fully_shard(model, mesh=DeviceMesh.from_group(group, "cpu"))
    optimizer = optim.Adam(model.parameters(), lr=0.01)
    handler = logging.Handler()
    handler.emit = lambda record: warned.append(record.getMessage())
    logging.getLogger("driftsum").addHandler(handler)

    def on_commit(_):
        spoil(dist.get_rank(), replica.iteration, model.weight, optimizer)

    replica = Replica(model, optimizer, on_commit=on_commit, compare_every=4)
    replica.run(count, lambda i: loss(model, i).backward())
    return finish(replica, model), list(warned)


def flips(places, part="weight"):
    def spoil(rank, iteration, weight, optimizer):
        if (rank, iteration) in places:
            flip(weight if part == "weight" else optimizer.state[weight]["exp_avg"])

    return spoil


@pytest.mark.parametrize(
    ("victim", "iteration", "part"),
    [(0, 4, "weight"), (2, 8, "moment"), (1, 11, "weight"), (1, 12, "weight")],
)
def test_a_rank_with_a_flipped_bit_is_healed(launch, victim, iteration, part):
    job = started(launch)
    results, warnings = zip(
        *job.run(lambda _: train(flips([(victim, iteration)], part))), strict=True
    )
    assert [len(it) for it in warnings] == [rank == victim for rank in range(3)]
    assert f"rank {victim} is outvoted after {iteration} iterations" in warnings[victim][0]
    assert list(results) == [it for it, _ in job.run(lambda _: train())]


@pytest.mark.parametrize("inside", [None, "gloo"])
@pytest.mark.parametrize("max_missing", [0, 2])
def test_one_shard_of_one_replica_is_healed(launch, inside, max_missing):
    settings = {"replica_size": 2, "max_missing": max_missing, "patience": HANG_SECONDS}
    job = launch([[0, 1], [2, 3], [4, 5]], init=False, **settings)
    stores = [f"127.0.0.1:{free_port()}" for _ in range(3)]
    for rank, place in enumerate(job):
        place.settings |= {"replica_store": stores[rank // 2]}
    start(job, range(6))
    results, warnings = zip(*job.run(lambda _: train(flips([(3, 4)]), 12, inside)), strict=True)
    assert results == results[:2] * 3 and results[0][0] == 12
    assert [len(it) for it in warnings] == [0, 0, 0, 1, 0, 0]


def test_a_rank_may_be_unlucky_twice_but_not_three_times(launch):
    job, places = started(launch), [(1, 4), (1, 12), (1, 20)]
    job.start(lambda _: train(flips(places), count=24))
    for rank in job:
        rank.error(driftsum.Diverged, "outvoted and healed before, at iterations [4, 12]")


def test_a_later_replica_has_other_iterations(launch):
    job = started(launch)
    results = job.run(lambda _: [train(flips([(1, 4)]))[0] for _ in range(2)])
    assert results == [[job.run(lambda _: train())[0][0]] * 2] * 3


def drifts(rank, iteration, weight, _):
    weight.data += 0.01 * (rank == 2 and iteration > 2)


def all_drift(rank, _, weight, __):
    weight.data += 0.01 * rank


def lowers_its_rate(rank, iteration, _, optimizer):
    if (rank, iteration) == (2, 3):
        optimizer.param_groups[0]["lr"] /= 2


@pytest.mark.parametrize(
    ("spoil", "text"),
    [
        (drifts, "after 5 iterations: parameter weight"),
        (all_drift, "after 1 iterations: parameter weight"),
        (lowers_its_rate, "after 4 iterations: optimizer.param_groups.0.lr"),
    ],
)
def test_a_script_that_trains_replicas_apart_is_stopped(launch, spoil, text):
    job = started(launch)
    job.start(lambda _: train(spoil))
    for rank in job:
        rank.error(driftsum.Diverged, text)


@pytest.mark.parametrize("victim", [1, 2])
def test_a_spoilt_donor_and_its_copy_do_not_outvote_the_right_rank(launch, victim):
    def spoil(rank, iteration, weight, _):
        if iteration == 6:
            if rank == 0:
                flip(weight)
            die(victim)

    job = started(launch)
    job.start(lambda _: train(spoil))
    replace(job, victim)
    job[victim].start(lambda _: train(spoil))
    for rank in job:
        rank.error(driftsum.Diverged, "after 6 iterations")
