"""What `Replica` can't keep right, it refuses before any fault. It notices replicas that differ."""

import collections

import pytest
from harness import HANG_SECONDS

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch.utils.data import DataLoader  # noqa: E402

import driftsum  # noqa: E402
import driftsum.torch  # noqa: E402
from driftsum.torch import Replica  # noqa: E402

# For each size of a replica: a script, its error's kind and text, and the commits before that.
SCRIPTS = {1: [], 2: []}
commits = []


def refused(text, size=1, kind="ConfigError", after=0):
    return lambda script: SCRIPTS[size].append((script.__name__, kind, text, after)) or script


def train(model, optimizer=None, before=lambda: None, after=lambda: None, count=3, **options):
    optimizer = optimizer or optim.Adam(model.parameters())
    replica = Replica(model, optimizer, **{"on_commit": commits.append} | options)
    for _ in replica.iterations(count):
        before()
        model(torch.ones(4, dtype=next(model.parameters()).dtype)).sum().backward()
        after()


class Box:
    def __init__(self, value):
        self.value = value

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"]


@refused("Take optimizer.step")
def step_in_the_body(model):
    train(model, optimizer := optim.Adam(model.parameters()), after=optimizer.step)


@refused("Take optimizer.step")
def step_in_on_commit(model):
    train(model, optimizer := optim.Adam(model.parameters()), on_commit=lambda _: optimizer.step())


@refused("is no LRScheduler")
def scheduler_that_nothing_would_step(model):
    warmup = Box(0)
    warmup.optimizer, warmup.step = optim.Adam(model.parameters()), lambda: None
    train(model, warmup.optimizer, state=[warmup])


@refused("Pass state=[scaler]")
def scaler_outside_the_state(model):
    scaler = torch.amp.GradScaler("cpu")
    train(model, before=lambda: scaler.scale(torch.ones(1)))


@refused("called comm.barrier before its first iteration")
def call_of_the_library_s_own_before_the_loop(model):
    driftsum.torch.communicator().barrier()
    train(model)


@refused("this broadcast needs certain ranks", kind="WouldBeIncomplete")
def broadcast_between_epochs(model):
    replica = Replica(model, optim.Adam(model.parameters()))
    for epoch in (1, 2):
        replica.run(epoch, lambda _: None)
        dist.broadcast(torch.ones(1), 0)


@refused("cleared its gradients", after=2)
def zero_grad_at_the_end_of_the_body(model):
    train(model, after=model.zero_grad)


@refused("cleared its gradients", size=2, after=2)
def zeroed_shards_at_the_end_of_the_body(model):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    train(fully_shard(model, mesh=mesh), after=lambda: model.zero_grad(set_to_none=False))


@refused("cleared its gradients", after=20)
def zero_grad_in_a_long_loop_whose_first_body_computes_nothing(model):
    replica = Replica(model, optim.Adam(model.parameters()), on_commit=commits.append)
    for iteration in replica.iterations(100):
        if iteration:
            model(torch.ones(4)).sum().backward()
        model.zero_grad()


@refused("Take scheduler.step", after=2)
def scheduler_stepped_at_the_end_of_an_epoch(model):
    scheduler = optim.lr_scheduler.StepLR(optimizer := optim.Adam(model.parameters()), 2)
    train(model, optimizer, after=lambda: len(commits) == 2 and scheduler.step(), state=[scheduler])


@refused("After graph.replay()")
def gradients_written_to_tensors_from_before_the_loop(model):
    model.bias.grad = static = torch.zeros(4)
    Replica(model, optim.Adam(model.parameters())).run(3, lambda _: static.fill_(1))


@refused("The stages of a pipeline", kind="WouldBeIncomplete")
def message_across_replicas(model):
    train(model, before=lambda: dist.isend(torch.ones(1), 1 - dist.get_rank()))


@refused("changed the parameter bias")
def update_by_hand_in_the_body(model):
    train(model, after=lambda: model.bias.data.sub_(model.bias.grad))


@refused("Take scheduler.step")
def scheduler_stepped_twice(model):
    scheduler = optim.lr_scheduler.StepLR(optimizer := optim.Adam(model.parameters()), 2)
    train(model, optimizer, after=scheduler.step, state=[scheduler])


@refused("Pass state=[scheduler]")
def scheduler_outside_the_state(model):
    scheduler = optim.lr_scheduler.StepLR(optimizer := optim.Adam(model.parameters()), 2)
    train(model, optimizer, after=scheduler.step)


@refused("isn't in the model")
def parameter_outside_the_model(model):
    train(model, optim.Adam([*model.parameters(), nn.Parameter(torch.ones(1))]))


@refused("gained or lost parameters")
def parameter_added_to_the_optimizer(model):
    optimizer = optim.Adam([model.weight])
    train(model, optimizer, before=lambda: optimizer.add_param_group({"params": [model.bias]}))


@refused("division by zero", kind="ZeroDivisionError")
def error_of_the_body_s_own(model):
    Replica(model, optim.Adam(model.parameters())).run(3, lambda iteration: 1 / iteration)


@refused("LBFGS")
def lbfgs(model):
    train(model, optim.LBFGS(model.parameters()))


@refused("could not take this state")
def state_that_cannot_travel(model):
    train(model, state=[Box(collections.UserList())])


@refused("state[0].value is (1), but after saving and loading (0)")
def state_that_loads_wrongly(model):
    box = Box(1)
    box.load_state_dict = lambda _: setattr(box, "value", 0)
    train(model, state=[box])


@refused("called broadcast before its first iteration")
def collective_that_a_replacement_would_be_alone_in(model):
    dist.broadcast(torch.ones(1), 0)
    train(model)


@refused("may depend on this SUM", kind="WouldBeIncomplete")
def sum_before_backward(model):
    train(model, before=lambda: dist.all_reduce(torch.ones(1)))


@refused("may depend on this SUM", kind="WouldBeIncomplete")
def sum_that_scales_the_gradients(model):
    def scale():
        dist.all_reduce(tokens := torch.ones(1))
        model.bias.grad.data.div_(tokens)

    train(model, after=scale)


@refused("may depend on this SUM", kind="WouldBeIncomplete")
def sum_of_a_gradient(model):
    train(model, after=lambda: dist.all_reduce(model.bias.grad))


@refused("this broadcast needs certain ranks", kind="WouldBeIncomplete")
def broadcast_across_replicas(model):
    train(model, on_commit=lambda _: dist.broadcast(torch.ones(1), 0))


@refused("reads from a DataLoader")
def loader_beside_the_iterations(model):
    replica = Replica(model, optim.Adam(model.parameters()), on_commit=commits.append)
    for _ in zip(DataLoader(range(100)), replica.iterations(3), strict=False):
        pass


@refused("through driftsum.torch.Batches")
def loader_as_shared_state(model):
    train(model, state=[DataLoader(range(100))])


@refused("optimizer.param_groups.0.lr is (0.2) on rank 1, but (0.1) on rank 0", kind="Diverged")
def another_learning_rate(model):
    train(model, optim.SGD(model.parameters(), lr=0.1 * (1 + dist.get_rank())))


@refused("parameter bias is (missing) on rank 1", kind="Diverged")
def another_model(_):
    train(nn.Linear(4, 4, bias=dist.get_rank() == 0))


@refused("state[0].value is (1) on rank 1", kind="Diverged")
def state_of_each_rank_s_own(model):
    train(model, state=[Box(dist.get_rank())])


def flip_a_bit(tensor_of, count=100, **options):
    model = nn.Sequential(nn.Linear(4, 1000), nn.Linear(1000, 10))
    optimizer = optim.Adam(model.parameters(), lr=0)

    def on_commit(commit):
        commits.append(commit)
        if commit.iteration == 3 and dist.get_rank() == 1:
            tensor_of(model, optimizer).data.view(torch.int32)[3, 77] ^= 1 << 22

    train(model, optimizer, count=count, on_commit=on_commit, **options)


@refused("after 5 iterations: parameter 1.weight is", kind="Diverged", after=5)
def a_weight_is_spoilt(_):
    flip_a_bit(lambda model, _: model[1].weight, compare_every=5)


@refused("after 7 iterations: optimizer.state.1.weight.exp_avg is", kind="Diverged", after=7)
def a_moment_is_spoilt_in_a_short_run(_):
    flip_a_bit(lambda model, optimizer: optimizer.state[model[1].weight]["exp_avg"], count=8)


@refused("set replica_size=1", size=2)
def ddp_within_a_replica(model):
    train(nn.parallel.DistributedDataParallel(model))


@refused('dimension "pp" puts the stages', size=2)
def pipeline_stages_outermost(model):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("pp", "shard"))
    train(fully_shard(model, mesh=mesh["shard"]))


@refused("partial_sums", size=2, kind="WouldBeIncomplete")
def hsdp_with_a_divisor_of_its_own(model):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    fully_shard(model, mesh=mesh).set_gradient_divide_factor(1)
    train(model)


@refused("state[0].value is (True) on rank 3, but (False) on rank 1", size=2, kind="Diverged")
def one_shard_differs_and_all_are_told(model):
    train(model, state=[Box(dist.get_rank() == 3)])


def outcome(name, settings):
    """Runs a script as a job of its own, in a process that has run others."""
    torch.set_num_threads(1)
    commits.clear()
    driftsum.torch.init_process_group(**settings)
    try:
        globals()[name](nn.Linear(4, 4))
    except Exception as error:
        return type(error).__name__, str(error), len(commits)
    else:
        return "no error", "", len(commits)
    finally:
        dist.destroy_process_group()


@pytest.mark.parametrize("size", SCRIPTS)
def test_each_script_is_stopped_in_a_healthy_run(launch, size):
    layout = [list(range(2 * size))]
    job = launch(layout, init=False, replica_size=size, max_missing=size, patience=HANG_SECONDS)
    wrong = []
    for name, kind, text, after in SCRIPTS[size]:
        for rank in job:
            rank.start(lambda _, name=name, settings=rank.settings: outcome(name, settings))
        results = job.results()
        is_right = [it[0] == kind and text in it[1] and it[2] == after for it in results]
        # A refusal ends the rank that meets it first, and the others may only learn of that.
        is_over = all(it[0] != "no error" for it in results)
        if not (all(is_right) if kind == "Diverged" else any(is_right) and is_over):
            wrong.append(f"{name}: {results}")
    assert not wrong, "\n".join(wrong)
