"""A checkpoint holds the state of one iteration, wherever the script saves it."""

import pytest

torch = pytest.importorskip("torch")

from saving import counter, saved_weights  # noqa: E402
from torch import nn, optim  # noqa: E402
from torch_jobs import batch, started  # noqa: E402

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
