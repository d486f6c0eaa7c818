"""A frozen module that no heal brings is right in a replacement, or refused."""

import copy

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from harness import MEMORY  # noqa: E402
from scripts import assert_same_with_kills, finish, inputs, linear, loss, point, run  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def learn_from(teacher, model, iteration):
    point(f"body {iteration}")
    with torch.no_grad():
        target = teacher(inputs(iteration)) + 1
    loss(model, iteration, target).backward()


def dpo(way):
    """The reference is the model as the first phase has left it."""
    reference = nn.Linear(8, 8).requires_grad_(False)
    if way == "loaded into state":
        nn.init.zeros_(reference.weight), nn.init.zeros_(reference.bias)
    model, replica = linear(state=[reference] if way == "loaded into state" else [])
    replica.run(3, lambda i: loss(model, i).backward())
    point("between")
    if way == "loaded into state":
        reference.load_state_dict(model.state_dict())
    else:
        reference = copy.deepcopy(model).requires_grad_(False)
    if "new Replica" in way:
        state = [reference] if "state" in way else []
        replica = Replica(model, optim.SGD(model.parameters(), 0.1), state=state)
    replica.run(replica.iteration + 6, lambda i: learn_from(reference, model, i))
    return finish(replica, model, reference)


@pytest.mark.parametrize("way", ["copied", "copied for a new Replica"])
def test_a_copy_that_is_made_between_loops_is_refused_before_any_fault(launch, tmp_path, way):
    outcome = run(launch, tmp_path / "job", lambda: dpo(way), restarts=0)
    assert outcome.results == [None] * 2
    assert "was copied from the model in the course of training" in outcome.errors[0]


@pytest.mark.parametrize("where", ["between", "body 5"])
@pytest.mark.parametrize("way", ["loaded into state", "in the state of a new Replica"])
def test_a_copy_in_state_is_healed(launch, tmp_path, way, where):
    assert not assert_same_with_kills(launch, tmp_path, lambda: dpo(way), [(0, where)]).errors


def distils(kind):
    model, replica = linear()
    torch.manual_seed(dist.get_rank() if kind == "each replica's own" else 7)
    teacher = nn.Linear(8, 8)
    if kind == "read only at the start" and not MEMORY.comm.joined_late:
        nn.init.ones_(teacher.weight)
    if MEMORY.comm.replica_size > 1:
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        fully_shard(teacher, mesh=mesh["shard"])

    def body(iteration):
        if kind == "renewed in each body":
            teacher.load_state_dict(model.state_dict())
        learn_from(teacher, model, iteration)

    for count in (3, 6):
        replica.run(count, body)
    return finish(replica, model)


@pytest.mark.parametrize("kind", ["built alike", "each replica's own", "renewed in each body"])
def test_a_teacher_that_every_process_gets_right_is_left_alone(launch, tmp_path, kind):
    outcome = assert_same_with_kills(launch, tmp_path, lambda: distils(kind), [(0, "body 4")])
    assert not outcome.errors


@pytest.mark.parametrize("size", [1, 2])
def test_a_replacement_with_another_teacher_is_refused(launch, tmp_path, size):
    script, kills = lambda: distils("read only at the start"), [(0, "body 4")]
    settings = {"replica_size": size, "timeout": 15}
    outcome = run(launch, tmp_path / "job", script, 2 * size, kills, 1, **settings)
    assert "has another" in outcome.errors[0] and "Linear.weight" in outcome.errors[0]
    assert outcome.results == [None] * 2 * size
