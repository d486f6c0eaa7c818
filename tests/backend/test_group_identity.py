"""A group is of the processes that its size, ranks and store say, whatever else each has made."""

import os
from datetime import timedelta

import pytest
from harness import HANG_SECONDS, MEMORY
from launching import free_ports, run_together

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch.distributed import distributed_c10d as c10d  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402

LIMIT = timedelta(seconds=HANG_SECONDS / 2)


def made(size, rank, store, name="weights", ranks=()):
    """As reinforcement-learning trainers make the group that has their samplers in it."""
    backend = dist.Backend("driftsum")
    group, _ = c10d._new_process_group_helper(
        size, rank, list(ranks), backend, store, name, timeout=LIMIT
    )
    c10d._world.pg_group_ranks[group] = {it: it for it in range(size)}
    return group


def total(value, group=None):
    dist.all_reduce(tensor := torch.full((1000,), float(value)), group=group)
    return tensor.unique().item()


@pytest.mark.parametrize("kind", ["both trainers", "one trainer", "a file", "with ranks", "alone"])
def test_trainers_and_a_sampler_sum_in_a_group_with_its_own_store(launch, tmp_path, kind):
    """`alone`: the sampler has no default group. The group is made twice, on the same store."""
    (port,) = free_ports(1)
    size = 2 if kind == "one trainer" else 3

    def script(rank):
        if kind == "a file":
            store = dist.FileStore(str(tmp_path / "store"), size)
        else:
            store = dist.TCPStore("127.0.0.1", port, size, rank == 0, LIMIT)
        MEMORY.store, totals = store, []
        for _ in range(2):
            group = made(size, rank, store, ranks=range(size) if kind == "with ranks" else ())
            totals.append(total(10**rank, group))
            dist.destroy_process_group(group)
        return totals

    trainers = started(launch, [[0], [1]], replica_size=None)
    is_alone = kind == "alone"
    sampler = launch([[0]], init=False) if is_alone else started(launch, [[0]], replica_size=None)
    members = [*list(trainers)[: size - 1], sampler[0]]
    for rank, member in enumerate(members):
        member.start(lambda _, rank=rank: script(rank))
    assert [it.result() for it in members] == [[int("1" * size)] * 2] * size
    assert trainers.run(lambda _: total(1)) == [2, 2]
    assert is_alone or sampler.run(lambda _: total(1)) == [1]


def test_such_a_group_takes_nothing_of_its_launchers_job():
    """The trainers' job is transactional, and has ports, a name and restarts of its own."""
    program = """if True:
        import sys, datetime, torch, torch.distributed as dist, driftsum.torch
        from torch.distributed import distributed_c10d as c10d
        comm = driftsum.torch.init_process_group()
        rank, limit = int(sys.argv[1]) + comm.rank, datetime.timedelta(minutes=2)
        store = dist.TCPStore("127.0.0.1", int(sys.argv[2]), 3, rank == 0, limit)
        make = c10d._new_process_group_helper
        group, _ = make(3, rank, [], "driftsum", store, "weights", timeout=limit)

        def share(*_):
            group.allreduce([total := torch.tensor(10.0**rank)]).wait()
            print(f"sum {total:g}", flush=True)

        if comm.replica_size:
            model = torch.nn.Linear(1, 1)
            optimizer = torch.optim.SGD(model.parameters())
            replica = driftsum.torch.Replica(model, optimizer, on_commit=share)
            replica.run(2, lambda _: model(torch.ones(1)).backward())
        else:
            share(), share()
        dist.destroy_process_group()
    """
    store, agent, metrics = free_ports(3)
    settings = ["REPLICA_SIZE=1", "MAX_MISSING=1", f"PORT={agent}", f"METRICS_PORT={metrics}"]
    trainers = ["env", *(f"DRIFTSUM_{it}" for it in settings), "driftsum", "run", "--restart"]
    output = run_together(
        [*trainers, "--max-restarts=1", "-n", 2, "--", "python", "-c", program, 0, store],
        ["driftsum", "run", "-n", 1, "--", "python", "-c", program, 2, store],
    )
    assert output.count("sum 111") == 6, output


def test_a_group_that_contradicts_the_job_whose_store_it_has_is_refused(launch):
    def script(_):
        store, rank = c10d._get_default_store(), dist.get_rank()
        for size, place in [(3, rank), (2, 1 - rank)]:
            with pytest.raises(driftsum.ConfigError, match=f"is to be rank {place} of {size}"):
                made(size, place, store, ranks=[0, 1])
        with pytest.raises(ValueError, match="a rank is 2"):
            made(3, rank, store, ranks=[0, 1, 2])
        with pytest.raises(driftsum.ConfigError, match="its ranks, or its own store"):
            made(2, rank, store)
        return total(1)

    assert started(launch, [[0], [1]], replica_size=None).run(script) == [2, 2]


def test_members_find_each_other_though_they_have_made_different_groups(launch):
    """PyTorch names a group by how many its process has made, so these names differ by rank."""

    def script(_):
        rank, pairs = dist.get_rank(), [[0, 1], [1, 2], [0, 2], [1, 2]]
        groups = [dist.new_group(it, use_local_synchronization=True) for it in pairs if rank in it]
        groups.append(dist.new_group())
        tensors = [torch.tensor(10.0**rank) for _ in groups]
        # Two groups of the same ranks stay apart, whichever is called first.
        tensors[-2] *= 2 if rank else 1
        calls = list(zip(tensors, groups, strict=True))[:: -1 if rank == 1 else 1]
        for work in [dist.all_reduce(it, group=group, async_op=True) for it, group in calls]:
            work.wait()
        return [it.item() for it in tensors]

    results = started(launch, replica_size=None).run(script)
    assert results == [[11, 101, 111], [11, 110, 220, 111], [110, 101, 220, 111]]


def test_groups_that_the_script_has_named_may_be_made_in_any_order(launch):
    def script(_):
        rank, store = dist.get_rank(), c10d._get_default_store()
        groups = {it: made(2, rank, store, it, [0, 1]) for it in ("xy", "yx")[rank]}
        return total(1, groups["x"]), total(10, groups["y"])

    assert started(launch, [[0], [1]], replica_size=None).run(script) == [(2, 20)] * 2


def test_ranks_with_different_tokens_make_no_group(launch):
    def script(rank):
        os.environ["DRIFTSUM_TOKEN"] = f"the secret of rank {rank}"
        MEMORY.store = dist.TCPStore("127.0.0.1", port, 2, rank == 0, LIMIT)
        made(2, rank, MEMORY.store)

    (port,), job = free_ports(1), launch([[0], [1]], init=False)
    for rank in range(2):
        job[rank].start(lambda _, rank=rank: script(rank))
    job[1].error(driftsum.AuthError, "token")
