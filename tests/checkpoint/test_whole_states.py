"""A checkpoint holds the state of one iteration, and a load gives all of it or none."""

import pytest

torch = pytest.importorskip("torch")

from saving import counter, saved_weights  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import batch, die, started, state_of, with_a_replacement  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch import Replica  # noqa: E402


@pytest.mark.parametrize("error", [KeyboardInterrupt, MemoryError])
def test_half_an_update_is_never_saved(launch, tmp_path, error):
    def script(_):
        def update():
            replica._model.weight.data[0] += 1
            if replica.iteration == 2:
                raise error
            replica._model.weight.data[1:] += 1

        replica, train = counter(update=update)
        train(1)
        assert replica.save_checkpoint(tmp_path)
        with pytest.raises(error):
            train(3)
        with pytest.warns(UserWarning, match="middle of an update"):
            assert not replica.save_checkpoint(tmp_path)

    started(launch, [[0]]).run(script)
    assert saved_weights(tmp_path) == [1]


class Annealed(nn.Linear):
    temperature = 1.0

    def forward(self, inputs):
        self.temperature *= 0.5
        return super().forward(inputs) * self.temperature

    def get_extra_state(self):
        return self.temperature

    def set_extra_state(self, temperature):
        self.temperature = temperature


def test_a_save_in_a_body_holds_none_of_it_and_does_not_disturb_it(launch, tmp_path):
    def script(action):
        def body(i):
            optimizer.param_groups[0]["lr"] *= 0.9
            loss = second(model(batch(i, 0))).pow(3).mean()
            if i == 2 and action == "save":
                assert replica.save_checkpoint(tmp_path)
            loss.backward()

        torch.manual_seed(0)
        model, second = (nn.Sequential(nn.BatchNorm1d(8), Annealed(8, 8)) for _ in range(2))
        replica = Replica(model, optimizer := optim.SGD(model.parameters(), 1), state=[second])
        if action == "load":
            replica.load_checkpoint(tmp_path)
        replica.run(4, body)
        values = [*model.state_dict().values(), *second.state_dict().values()]
        return [torch.as_tensor(it).tolist() for it in values], optimizer.param_groups[0]["lr"]

    job = started(launch, [[0]])
    calm, saved, loaded = (job.run(lambda _, it=it: script(it)) for it in (None, "save", "load"))
    assert calm == saved == loaded


def test_an_abort_undoes_a_modules_extra_state(launch):
    def script(_):
        model = Annealed(8, 8)
        for i in Replica(model, optim.SGD(model.parameters())).iterations(2):
            model(batch(i, 0))
            if i:
                break
        return model.temperature

    assert started(launch, [[0]]).run(script) == [0.5]


def test_a_load_brings_an_unfreezing_and_all_of_a_module_in_state(launch, tmp_path):
    def script(loads):
        model, reference = nn.Linear(8, 8).requires_grad_(False), nn.Dropout()
        reference.register_buffer("table", torch.zeros(()), persistent=False)
        replica = Replica(model, optim.SGD(model.parameters()), state=[reference])
        if loads:
            replica.load_checkpoint(tmp_path)
        else:
            reference.eval().table += 1
            replica.run(1, lambda _: None)
            model.requires_grad_(True)
            replica.save_checkpoint(tmp_path)
        return model.weight.requires_grad, reference.training, reference.table.item()

    job = started(launch, [[0]])
    assert job.run(lambda _: [script(False), script(True)]) == [[(True, False, 1)] * 2]


def test_a_load_and_a_heal_repeat_a_conversion(launch, tmp_path):
    def script(victim=None, loads=False):
        def body(i):
            if i == 3:
                die(victim)
            model(batch(i, 0).view(1, 3, 4, 4).to(model[0].weight.dtype)).pow(3).mean().backward()

        def on_commit(commit):
            if commit.iteration == 0:
                model.to(torch.float64, memory_format=torch.channels_last)
            if commit.iteration == 1:
                replica.save_checkpoint(tmp_path)

        torch.manual_seed(0)
        model = nn.Sequential(nn.Conv2d(3, 2, 2), nn.BatchNorm2d(2), nn.Conv2d(2, 2, 1))
        replica = Replica(model, optim.SGD(model.parameters()), on_commit=on_commit)
        if loads:
            replica.load_checkpoint(tmp_path)
        replica.run(5, body)
        return state_of(model), [(str(it.dtype), it.stride()) for it in model.parameters()]

    job = started(launch, [[0], [1]])
    healed = with_a_replacement(job, 1, lambda _: script(victim=1))
    assert healed == job.run(lambda _: script()) == job.run(lambda _: script(loads=True))


def test_a_damaged_checkpoint_is_refused_before_anything_is_loaded(launch, tmp_path):
    def script(_):
        replica, train = counter()
        train(1)
        replica.save_checkpoint(tmp_path)
        train(2)
        (file,) = tmp_path.rglob("*.distcp")
        whole = file.read_bytes()
        at = whole.index(torch.ones(16).numpy().tobytes())
        for damaged in whole[:at] + b"\1" + whole[at + 1 :], whole[:at], bytes(len(whole)):
            file.write_bytes(damaged)
            with pytest.raises(driftsum.ConfigError, match="is damaged"):
                replica.load_checkpoint(tmp_path)
        train(3)
        return replica._model.weight.unique().tolist()

    assert started(launch, [[0]]).run(script) == [[3]]


@pytest.mark.parametrize("second", ["2", None])
def test_shards_of_different_checkpoints_never_train_together(launch, tmp_path, second):
    def save(_):
        replica, train = counter(
            on_commit=lambda _: replica.save_checkpoint(tmp_path / str(replica.iteration))
        )
        train(2)

    def load(_):
        replica, train = counter()
        if name := ["1", second][torch.distributed.get_rank()]:
            replica.load_checkpoint(tmp_path / name)
        with pytest.raises(driftsum.ConfigError, match="not all loaded the same"):
            train(3)

    for script in save, load:
        started(launch, [[0, 1]], replica_size=2).run(script)


@pytest.mark.parametrize("lasts", [False, True])
def test_a_load_brings_only_the_modes_that_outlast_on_commit(launch, tmp_path, lasts):
    def script(_):
        def set_modes(is_changed):
            model[0].requires_grad_(not is_changed), model[1].requires_grad_(is_changed)
            model[2].train(not is_changed)

        def on_commit(_):
            set_modes(True)
            replica.save_checkpoint(tmp_path)
            set_modes(lasts)

        model = nn.Sequential(*(nn.Linear(8, 8) for _ in range(3)))
        set_modes(False)
        replica = Replica(model, optim.SGD(model.parameters()), on_commit=on_commit)
        replica.run(1, lambda it: model(batch(it, 0)).sum().backward())
        set_modes(not lasts)
        replica.load_checkpoint(tmp_path)
        return [model[0].bias.requires_grad, model[1].bias.requires_grad, model[2].training]

    assert started(launch, [[0]]).run(script) == [[not lasts, lasts, not lasts]]


def test_a_save_in_a_body_lacks_its_change_to_the_optimizers_state(launch, tmp_path):
    def script(_):
        model = nn.Linear(1, 1, bias=False)
        replica = Replica(model, optimizer := optim.SGD(model.parameters(), lr=0, momentum=1))
        for iteration in replica.iterations(3):
            model.weight.sum().backward()
            if iteration == 2:
                optimizer.state[model.weight]["momentum_buffer"].mul_(10)
                replica.save_checkpoint(tmp_path)
        live = optimizer.state[model.weight]["momentum_buffer"].item()
        replica.load_checkpoint(tmp_path)
        return [live, optimizer.state[model.weight]["momentum_buffer"].item()]

    assert started(launch, [[0]]).run(script) == [[21, 2]]


@pytest.mark.parametrize("place", ["between loops", "in the next body", "and is renamed"])
@pytest.mark.parametrize("lasts", [False, True])
def test_a_freeze_counts_if_training_goes_on_with_it(launch, tmp_path, place, lasts):
    """A lasting one is beside an evaluation and a passing one is not, so a guess would be wrong."""

    def script(_):
        def freeze(saves):
            model.train(not lasts), model[0].requires_grad_(False)
            if saves:
                replica.save_checkpoint(tmp_path / "draft")
                (tmp_path / "draft").rename(tmp_path / "saved")
            model[0].requires_grad_(not lasts)

        def on_commit(commit):
            if not commit.iteration and place != "between loops":
                freeze(saves="renamed" in place)

        def body(iteration):
            if iteration and "body" in place:
                replica.save_checkpoint(tmp_path / "saved")
            model.train()(batch(iteration, 0)).sum().backward()

        model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8))
        replica = Replica(model, optim.SGD(model.parameters()), on_commit=on_commit)
        replica.run(1, body)
        if place == "between loops":
            freeze(saves=True)
        replica.run(2, body)
        model[0].requires_grad_(lasts)
        replica.load_checkpoint(tmp_path / "saved")
        return model[0].bias.requires_grad

    assert started(launch, [[0]]).run(script) == [not lasts]
