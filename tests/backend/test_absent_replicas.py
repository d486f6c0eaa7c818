"""Nothing is made up for a replica that is out: a gather has every rank's part, or it raises."""

import warnings

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed._functional_collectives import all_gather_tensor  # noqa: E402
from torch_jobs import PAIRS, die, started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def own():
    return torch.tensor([float(dist.get_rank())])


def into_a_list():
    dist.all_gather(parts := [torch.empty(1) for _ in range(dist.get_world_size())], own())
    return torch.cat(parts).tolist()


def into_a_tensor():
    dist.all_gather_into_tensor(whole := torch.empty(dist.get_world_size()), own())
    return whole.tolist()


def unequal():
    parts = [torch.empty(1 + rank) for rank in range(dist.get_world_size())]
    dist.all_gather(parts, own().repeat(1 + dist.get_rank()))
    return [it[-1].item() for it in parts]


def functional():
    return all_gather_tensor(own(), 0, dist.group.WORLD).tolist()


def objects():
    dist.all_gather_object(values := [None] * dist.get_world_size(), dist.get_rank())
    return values


def objects_to_the_first():
    values = [None] * dist.get_world_size() if dist.get_rank() == 0 else None
    dist.gather_object(dist.get_rank(), values)
    return values or list(range(dist.get_world_size()))


GATHERS = [into_a_list, into_a_tensor, unequal, functional, objects, objects_to_the_first]


def trainer(**options):
    model = nn.Linear(1, 1)
    replica = Replica(model, optim.SGD(model.parameters()), **options)
    return replica, lambda _: model(torch.ones(1)).backward()


@pytest.mark.parametrize("partial_sums", [False, True])
def test_a_gather_in_on_commit_raises_while_a_replica_is_out(launch, partial_sums):
    def script(_):
        def on_commit(_):
            for gather in GATHERS:
                try:
                    seen.append(gather())
                except driftsum.Incomplete as error:
                    seen.append(f"lacks {list(error.ranks)}")
            dist.all_gather_object(mates := [None] * 2, dist.get_rank(), replica.group)
            dist.all_reduce(mean := own(), dist.ReduceOp.AVG)
            seen.append((mates, mean.item()))

        seen, (replica, step) = [], trainer(on_commit=on_commit, partial_sums=partial_sums)
        replica.run(2, lambda iteration: (iteration and die(3), step(iteration)))
        with pytest.raises(driftsum.Incomplete, match="whose replicas are out"):
            objects()
        return seen

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    job.start(script)
    whole, lacking = [[0, 1, 2, 3]] * len(GATHERS), ["lacks [2, 3]"] * len(GATHERS)
    assert job.results([0, 1]) == [[*whole, ([0, 1], 1.5), *lacking, ([0, 1], 0.5)]] * 2


@pytest.mark.parametrize("when", ["before", "between two gathers"])
def test_an_evaluation_that_lacks_a_replica_gives_no_figure_and_the_job_goes_on(launch, when):
    def script(_):
        def on_commit(commit):
            first = into_a_tensor()
            if commit.iteration == 1:
                dist.barrier()
                die(2)
            figures.append(sum(first) + sum(into_a_tensor()))

        figures, (replica, step) = [], trainer(on_commit=on_commit)
        with warnings.catch_warnings(record=True) as caught:
            replica.run(4, lambda it: (it == 1 and when == "before" and die(2), step(it)))
        return figures, replica.iteration, any("all_gather needs" in str(it) for it in caught)

    job = started(launch, max_missing=1)
    job.start(script)
    assert job.results([0, 1]) == [([6], 4, True)] * 2


@pytest.mark.parametrize("max_missing", [0, 1])
@pytest.mark.parametrize("where", ["in a body", "between loops"])
def test_a_gather_that_a_fault_would_end_the_job_in_is_refused_at_once(launch, where, max_missing):
    def script(_):
        replica, step = trainer()
        replica.run(1, lambda it: (step(it), where == "in a body" and objects()))
        assert objects() == [0, 1, 2]
        replica.run(2, step)

    job = started(launch, max_missing=max_missing)
    job.start(script)
    for rank in job:
        rank.error(driftsum.ConfigError, "on_commit may gather") if max_missing else rank.result()


def test_a_gather_from_only_some_ranks_is_refused_in_on_commit(launch):
    """A fault could fail one column's and not the other's, and a replica's ranks would part."""

    def script(_):
        column = [dist.new_group([0, 2]), dist.new_group([1, 3])][dist.get_rank() % 2]
        replica, step = trainer(on_commit=lambda _: dist.all_gather_object([0, 0], 0, column))
        replica.run(1, step)

    job = started(launch, PAIRS, replica_size=2, max_missing=2)
    job.start(script)
    for rank in job:
        rank.error(driftsum.ConfigError, "on_commit may gather from all ranks")
