"""Every rank leaves a `Replica`'s loop with `break`, and then makes a collective call."""

import pytest
from harness import MEMORY

import driftsum

torch = pytest.importorskip("torch")

from test_replica import started  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


@pytest.mark.parametrize("waits_first", [False, True])
def test_a_collective_works_after_all_ranks_have_left_a_loop_by_break(launch, waits_first):
    def stop_early(_):
        model = torch.nn.Linear(1, 1)
        MEMORY.replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in MEMORY.replica.iterations(9):
            if i == 2:
                break
            model(torch.ones(1)).sum().backward()
        if waits_first:
            MEMORY.replica.wait_for_all(60)
        loss = torch.tensor(float(torch.distributed.get_rank()))
        torch.distributed.all_reduce(loss, torch.distributed.ReduceOp.AVG)
        assert loss == 0.5

    started(launch, [[0, 1]]).run(stop_early)


def average_of_ranks():
    value = torch.tensor(float(torch.distributed.get_rank()))
    torch.distributed.all_reduce(value, torch.distributed.ReduceOp.AVG)
    return value.item()


@pytest.mark.parametrize("goes_on_to", ["a loop", "the wait"])
def test_one_replica_alone_may_make_a_collective_after_a_break(launch, goes_on_to):
    def stop_early(_):
        model, ranks = torch.nn.Linear(1, 1), torch.ones(1)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in replica.iterations(9):
            if i == 2:
                break
            model(torch.ones(1)).sum().backward()
        if replica.index == 0:
            torch.distributed.all_reduce(ranks, group=replica.group)
        if goes_on_to == "a loop":
            replica.run(4, lambda _: model(torch.ones(1)).sum().backward())
        return ranks.item(), replica.wait_for_all(60), replica.iteration

    end = 4 if goes_on_to == "a loop" else 2
    results = started(launch, [[0, 1], [2, 3]], replica_size=2).run(stop_early)
    assert results == [(2, [], end)] * 2 + [(1, [], end)] * 2


def test_a_sharded_model_is_evaluated_after_a_break(launch):
    def stop_early(_):
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        torch.manual_seed(0)
        model = fully_shard(torch.nn.Linear(2, 2), mesh=mesh)
        replica = Replica(model, torch.optim.SGD(model.parameters()))
        for i in replica.iterations(9):
            if i == 2:
                break
            model(torch.ones(2)).sum().backward()
        with torch.no_grad():
            first = model(torch.ones(2)).tolist()
        replica.wait_for_all(60)
        return first, model(torch.ones(2)).tolist()

    results = started(launch, [[0, 1], [2, 3]], replica_size=2).run(stop_early)
    assert results == [(results[0][1],) * 2] * 4


@pytest.mark.xfail(strict=True, raises=driftsum.Aborted, reason="the error may be one rank's own")
def test_a_collective_works_after_an_error_has_ended_the_loop_on_all_ranks(launch):
    def stop_early(_):
        model = torch.nn.Linear(1, 1)
        with pytest.raises(ZeroDivisionError):
            for i in Replica(model, torch.optim.SGD(model.parameters())).iterations(9):
                (model(torch.ones(1)) * (1 / (2 - i))).sum().backward()
        return average_of_ranks()

    assert started(launch, [[0, 1]]).run(stop_early) == [0.5] * 2
