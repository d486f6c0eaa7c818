"""Lines of a script that run only in some iterations, and state beside the model."""

from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from test_refusals import Box  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402
from torch_jobs import batch, die, started, wait_for_all, with_a_replacement  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def survivor(launch, script):
    """Rank 0 of a job that goes on without rank 1."""
    job = started(launch, [[0], [1]], max_missing=1)
    job.start(script)
    return job[0]


def train(model, count, line, **options):
    """Rank 1 dies in iteration 2, and only once rank 0 has run `line` for it."""
    replica = Replica(model, optim.SGD(model.parameters(), lr=0), **options)
    for iteration in replica.iterations(count):
        line(iteration)
        torch.distributed.barrier()
        if iteration == 2:
            die(1)
        model(batch(iteration, replica.index)).sum().backward()


def test_an_abort_undoes_a_change_to_state_that_the_first_body_left_alone(launch):
    def script(_):
        counts = Box(torch.zeros(1))
        train(nn.Linear(8, 1), 4, lambda it: it == 2 and counts.value.add_(1), state=[counts])
        return counts.value.item()

    assert survivor(launch, script).result() == 1


def test_a_late_change_to_a_weight_is_not_made_twice_in_silence(launch):
    def script(_):
        model = nn.Linear(8, 1)
        train(model, 4, lambda it: it == 2 and model.bias.data.add_(1))

    survivor(launch, script).error(driftsum.ConfigError, "changed the parameter bias")


def test_a_late_change_to_a_weight_that_can_be_repeated_survives_an_abort(launch):
    def script(_):
        model = nn.Linear(8, 1)
        train(model, 4, lambda it: it == 2 and model.bias.data.fill_(7))
        return model.bias.item()

    assert survivor(launch, script).result() == 7


@pytest.mark.parametrize("where", ["on_commit", "between loops"])
def test_a_scheduler_that_the_script_steps_too_is_refused(launch, where):
    def script(_):
        model = nn.Linear(8, 1)
        scheduler = optim.lr_scheduler.StepLR(optimizer := optim.SGD(model.parameters()), 2)
        on_commit = (lambda _: scheduler.step()) if where == "on_commit" else None
        replica = Replica(model, optimizer, state=[scheduler], on_commit=on_commit)
        for epoch in (1, 2):
            replica.run(2 * epoch, lambda it: model(batch(it, 0)).sum().backward())
            if where == "between loops":
                scheduler.step()

    job = started(launch, [[0]])
    job.start(script)
    job[0].error(driftsum.ConfigError, "Take scheduler.step")


def test_a_heal_brings_the_modes_and_unsaved_buffers_of_a_module_in_state(launch, tmp_path):
    def script(_):
        teacher, model = nn.Dropout(), nn.Linear(8, 1)
        teacher.register_buffer("table", torch.zeros(1), persistent=False)

        def update():
            teacher.eval()
            teacher.table += 1

        replica = Replica(model, optim.SGD(model.parameters()), state=[teacher], update=update)
        replica.run(3, lambda iteration: iteration == 2 and die(1))
        wait_for_all(replica, tmp_path / "waits")
        return teacher.training, teacher.table.item()

    job = started(launch, [[0], [1]], max_missing=1)
    assert with_a_replacement(job, 1, script, tmp_path / "waits") == [(False, 3)] * 2


def test_an_abort_undoes_the_modes_and_unsaved_buffers_of_a_module_in_state(launch):
    def script(_):
        teacher = nn.Dropout()
        teacher.register_buffer("count", torch.zeros(1), persistent=False)

        def line(_):
            teacher.count += 1
            teacher.train(not teacher.training)

        train(nn.Linear(8, 1), 4, line, state=[teacher])
        return teacher.count.item(), teacher.training

    assert survivor(launch, script).result() == (4, True)


def test_state_may_hold_a_tensor_that_was_computed_from_the_weights(launch):
    def script(_):
        model, last = nn.Linear(8, 1), Box(torch.zeros(()))

        def on_commit(_):
            last.value = model.weight.norm()

        train(model, 4, lambda _: None, state=[last], on_commit=on_commit)
        return last.value.item() == model.weight.norm().item()

    assert survivor(launch, script).result()


def test_a_module_in_state_may_have_an_expanded_buffer(launch):
    def script(_):
        teacher = nn.Identity()
        teacher.register_buffer("places", torch.arange(2).expand(2, -1), persistent=False)
        teacher.register_buffer("count", torch.zeros(1))
        train(nn.Linear(8, 1), 4, lambda _: teacher.count.add_(1), state=[teacher])
        return teacher.places.tolist(), teacher.count.item()

    assert survivor(launch, script).result() == ([[0, 1], [0, 1]], 4)


def test_expanded_buffers_get_the_first_replica_s_values(launch):
    def script(_):
        model, rank = nn.Linear(8, 1), torch.distributed.get_rank()
        rows = torch.arange(4).view(2, 2)
        model.register_buffer("alike", (rows[0] + rank).expand(2, -1), persistent=False)
        model.register_buffer("unlike", rows[0].expand(2, -1) if rank else rows, persistent=False)
        Replica(model, optim.SGD(model.parameters())).run(1, lambda _: None)
        return model.alike.tolist(), model.unlike.tolist()

    assert started(launch, [[0], [1]]).run(script) == [([[0, 1], [0, 1]], [[0, 1], [2, 3]])] * 2


def test_an_abort_undoes_a_change_to_an_expanded_buffer(launch):
    def script(_):
        model, count = nn.Linear(8, 1), torch.zeros(1)
        model.register_buffer("counts", count.expand(2), persistent=False)
        train(model, 4, lambda _: count.add_(1))
        return model.counts.tolist()

    assert survivor(launch, script).result() == [4, 4]


def test_state_may_hold_a_computed_tensor_inside_another_object(launch):
    def script(_):
        torch.serialization.add_safe_globals([SimpleNamespace])
        model, last = nn.Linear(8, 1), Box(SimpleNamespace(norm=torch.zeros(())))

        def on_commit(_):
            last.value.norm = model.weight.norm()

        train(model, 4, lambda _: None, state=[last], on_commit=on_commit)
        return last.value.norm.item() == model.weight.norm().item()

    assert survivor(launch, script).result()


def test_a_heal_brings_an_unsaved_buffer_that_was_set_to_none(launch, tmp_path):
    def script(_):
        model = nn.Linear(8, 1)
        model.register_buffer("mask", torch.ones(1), persistent=False)

        def body(iteration):
            if iteration == 0:
                model.mask = None
            if iteration == 2:
                die(1)

        replica = Replica(model, optim.SGD(model.parameters()))
        replica.run(3, body)
        wait_for_all(replica, tmp_path / "waits")
        return model.mask

    job = started(launch, [[0], [1]], max_missing=1)
    assert with_a_replacement(job, 1, script, tmp_path / "waits") == [None] * 2


def test_a_chained_scheduler_is_stepped_and_healed_like_any_other(launch):
    """It has no `last_epoch` of its own."""

    def script(_):
        model = nn.Linear(8, 1)
        optimizer = optim.SGD(model.parameters(), lr=1)
        links = [optim.lr_scheduler.ExponentialLR(optimizer, it) for it in (0.5, 0.25)]
        scheduler = optim.lr_scheduler.ChainedScheduler(links)
        replica = Replica(model, optimizer, state=[scheduler])
        replica.run(4, lambda iteration: iteration == 2 and die(1))
        seen = scheduler.get_last_lr(), links[1].last_epoch
        scheduler.step()
        with pytest.raises(driftsum.ConfigError, match="Take scheduler"):
            replica.run(5, lambda _: None)
        return seen

    assert with_a_replacement(started(launch, [[0], [1]]), 1, script) == [([8**-4], 4)] * 2


def test_a_scheduler_may_keep_a_table_under_the_name_that_a_chain_uses(launch):
    class Halving(optim.lr_scheduler.LRScheduler):
        def __init__(self, optimizer):
            self._schedulers = {"decay": 0.5}
            super().__init__(optimizer)

        def get_lr(self):
            return [self._schedulers["decay"] ** self.last_epoch]

    def script(_):
        model = nn.Linear(8, 1)
        scheduler = Halving(optimizer := optim.SGD(model.parameters(), lr=1))
        Replica(model, optimizer, state=[scheduler]).run(2, lambda _: None)
        return scheduler.get_last_lr()

    assert started(launch, [[0]]).run(script) == [[0.25]]


@pytest.mark.parametrize("change", ["in place", "an entry", "the table"])
def test_an_abort_undoes_a_change_to_the_optimizers_state(launch, change):
    def script(_):
        model = nn.Linear(1, 1, bias=False)
        optimizer = optim.SGD(model.parameters(), lr=0, momentum=1)
        for iteration in Replica(model, optimizer).iterations(3):
            if iteration == 2:
                old = optimizer.state[model.weight]["momentum_buffer"]
                if change == "the table":
                    optimizer.state = {model.weight: {}}
                halved = old.div_(2) if change == "in place" else old / 2
                optimizer.state[model.weight]["momentum_buffer"] = halved
                torch.distributed.barrier()
                die(1)
            model.weight.sum().backward()
        return optimizer.state[model.weight]["momentum_buffer"].item()

    assert survivor(launch, script).result() == 2


KEPT = {
    "the table": (lambda it: it, lambda it: next(iter(it.values()))["momentum_buffer"]),
    "an entry": (lambda it: next(iter(it.values())), lambda it: it["momentum_buffer"]),
    "a tensor": (lambda it: next(iter(it.values()))["momentum_buffer"], lambda it: it.data),
    "an array": (lambda it: next(iter(it.values()))["momentum_buffer"].numpy(), lambda it: it),
}


@pytest.mark.parametrize("what", KEPT)
def test_an_abort_undoes_a_change_through_a_kept_part_of_the_optimizers_state(launch, what):
    def script(_):
        model = nn.Linear(1, 1, bias=False)
        optimizer = optim.SGD(model.parameters(), lr=0, momentum=1)
        replica, (keep, reach) = Replica(model, optimizer), KEPT[what]
        replica.run(2, lambda _: model.weight.sum().backward())
        kept = keep(optimizer.state)
        for _ in replica.iterations(3):
            reach(kept)[:] /= 2
            torch.distributed.barrier()
            die(1)
            model.weight.sum().backward()
        return optimizer.state[model.weight]["momentum_buffer"].item()

    assert survivor(launch, script).result() == 2


@pytest.mark.parametrize("size", [1, 2])
def test_a_body_that_leaves_the_optimizers_state_alone_costs_no_copy_of_it(launch, size):
    def script(victim):
        def body(iteration):
            if iteration == 2:
                die(victim)
            model(batch(iteration, replica.index)).sum().backward()
            copies.append(sum(len(it._values) for it in replica._attempts.undo._moments))

        torch.manual_seed(0)
        model, copies = nn.Linear(8, 8), []
        if size > 1:
            fully_shard(model, mesh=init_device_mesh("cpu", (2, 2), mesh_dim_names=("a", "b")))
        replica = Replica(model, optim.Adam(model.parameters()), on_commit=lambda _: None)
        replica.run(6, body)
        return copies[-2:]

    job = started(launch, [list(range(2 * size))], replica_size=size)
    assert with_a_replacement(job, size, lambda _: script(size)) == [[0, 0]] * 2 * size
