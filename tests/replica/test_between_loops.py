"""What a script does to its model and optimizer outside its loops."""

import pytest

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


def scaled():
    """A model whose unsaved buffer `scale` is built as 1, its replica, and a way to train it."""
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
    model.register_buffer("scale", torch.ones(1), persistent=False)
    replica = Replica(model, optim.SGD(model.parameters(), lr=0.1))

    def train(count):
        replica.run(count, lambda _: model(torch.ones(2)).sum().backward())

    return model, replica, train


def test_a_checkpoint_holds_an_unsaved_buffer_that_has_its_built_value_again(launch, tmp_path):
    def script(_):
        model, replica, train = scaled()
        model.scale.fill_(3)
        train(1)
        model.scale.fill_(1)
        replica.save_checkpoint(tmp_path)
        replica.load_checkpoint(tmp_path)
        return model.scale.item()

    assert started(launch, [[0]]).run(script) == [1]


def test_going_back_to_before_the_first_loop_restores_an_unsaved_buffer(launch, tmp_path):
    def script(_):
        model, replica, train = scaled()
        replica.save_checkpoint(tmp_path)
        model.scale.fill_(3)
        train(1)
        replica.load_checkpoint(tmp_path)
        return model.scale.item()

    assert started(launch, [[0]]).run(script) == [1]


def test_a_load_undoes_the_scripts_own_change_to_an_unsaved_buffer(launch, tmp_path):
    def script(_):
        model, replica, train = scaled()
        train(1)
        replica.save_checkpoint(tmp_path)
        model.scale.fill_(3)
        replica.load_checkpoint(tmp_path)
        return model.scale.item()

    assert started(launch, [[0]]).run(script) == [1]


def test_a_step_between_loops_does_not_apply_the_last_gradients_again(launch):
    def script(_):
        model, replica, train = scaled()
        train(1)
        before = model[1].bias.item()
        nn.utils.clip_grad_norm_(model.parameters(), 0.1)
        replica._optimizer.step()
        return model[1].bias.item() == before and model[1].bias.grad is None

    assert started(launch, [[0]]).run(script) == [True]


@pytest.mark.parametrize("trained", [0, 2])
def test_a_layer_that_is_replaced_in_the_optimizer_too_is_refused(launch, trained):
    def script(_):
        model, replica, train = scaled()
        if trained:
            train(trained)
        model[1] = nn.Linear(2, 1)
        replica._optimizer.param_groups[0]["params"][2:] = model[1].parameters()
        train(5)

    job = started(launch, [[0]])
    job.start(script)
    job[0].error(driftsum.ConfigError, "Make a new optimizer and a new Replica")


def test_an_optimizer_that_update_leaves_alone_may_step_between_loops(launch):
    def script(_):
        model = nn.Linear(2, 1)
        first, second = optim.SGD([model.weight]), optim.SGD([model.bias], lr=1)
        replica = Replica(model, first, update=first.step, state=[second])
        nn.init.zeros_(model.bias)
        replica.run(1, lambda _: model(torch.ones(2)).sum().backward())
        second.step()
        return model.bias.item()

    assert started(launch, [[0]]).run(script) == [-1]


@pytest.mark.parametrize("savers", [[0, 1], [0]])
def test_going_back_to_the_start_gives_all_replicas_the_first_one_s_buffer(
    launch, tmp_path, savers
):
    def script(_):
        model = nn.Linear(2, 1)
        built = torch.ones(1) + torch.distributed.get_rank()
        model.register_buffer("scale", built, persistent=False)
        replica = Replica(model, optim.SGD(model.parameters()))
        if replica.index in savers:
            replica.save_checkpoint(tmp_path)
        model.scale.fill_(3)
        replica.run(1, lambda _: None)
        replica.load_checkpoint(tmp_path)
        return model.scale.item()

    assert started(launch, [[0], [1]]).run(script) == [1, 1]


def test_a_later_replica_saves_an_unsaved_buffer_that_an_earlier_one_changed(launch, tmp_path):
    def script(_):
        model, _, train = scaled()
        train(1)
        model.scale.fill_(3)
        Replica(model, optim.SGD(model.parameters())).save_checkpoint(tmp_path)
        model, replica, _ = scaled()
        replica.load_checkpoint(tmp_path)
        return model.scale.item()

    assert started(launch, [[0]]).run(script) == [3]


def test_a_checkpoint_holds_an_unsaved_buffer_that_was_set_to_none(launch, tmp_path):
    def script(_):
        model, replica, train = scaled()
        train(1)
        model.scale = None
        replica.save_checkpoint(tmp_path / "first")
        replica.load_checkpoint(tmp_path / "first")
        seen = [model.scale]
        # The second new model's checkpoint is one that the first has passed on.
        for source, target in ("first", "second"), ("second", "third"):
            model, replica, _ = scaled()
            replica.load_checkpoint(tmp_path / source)
            replica.save_checkpoint(tmp_path / target)
            seen.append(model.scale)
        return seen

    assert started(launch, [[0]]).run(script) == [[None] * 3]


def test_a_new_layer_never_trains_with_gradients_that_are_not_averaged(launch):
    def script(where):
        model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
        first, second = (optim.SGD(it.parameters(), lr=0.1) for it in model)

        def replace_if(now, index, optimizer):
            if where == now and replica.iteration == 2:
                model[index] = nn.Linear(2, model[index].out_features)
                if where == "new group":
                    optimizer.add_param_group({"params": model[index].parameters()})
                else:
                    optimizer.param_groups[0]["params"][:] = model[index].parameters()

        def body(_):
            replace_if("body", 0, first)
            model(torch.ones(2)).sum().backward()

        replica = Replica(
            model,
            first,
            state=[second],
            update=lambda: (first.step(), second.step()),
            on_commit=lambda _: replace_if("on_commit", 0, first),
        )
        with pytest.raises(driftsum.ConfigError, match="Make a new optimizer and a new Replica"):
            replica.run(2 if where in ("second optimizer", "new group") else 5, body)
            replace_if(where, 1, second)
            replica.run(5, body)
        return replica.iteration

    job = started(launch, [[0]])
    for where in ("body", "on_commit", "second optimizer", "new group"):
        assert job.run(lambda _, where=where: script(where)) == [2], where


def test_a_new_layer_that_update_steps_with_a_new_optimizer_is_refused(launch):
    def script(_):
        model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
        first, second = (optim.SGD(it.parameters(), lr=0.1) for it in model)
        commits = []
        replica = Replica(
            model,
            first,
            state=[second],
            update=lambda: (first.step(), second.step()),
            on_commit=commits.append,
        )

        def body(_):
            model(torch.ones(2) + replica.index).sum().backward()

        replica.run(2, body)
        model[1] = nn.Linear(2, 1)
        second = optim.SGD(model[1].parameters(), lr=0.1)
        with pytest.raises(driftsum.ConfigError, match="a new Replica"):
            replica.run(5, body)
        return len(commits)

    assert started(launch, [[0], [1]]).run(script) == [2, 2]


def test_a_later_replica_goes_back_to_an_unsaved_buffers_built_value(launch, tmp_path):
    def script(_):
        model, replica, train = scaled()
        train(1)
        replica.save_checkpoint(tmp_path)
        replica.run(2, lambda _: model.scale.mul_(3))
        Replica(model, optim.SGD(model.parameters())).load_checkpoint(tmp_path)
        return model.scale.item()

    assert started(launch, [[0]]).run(script) == [1]
