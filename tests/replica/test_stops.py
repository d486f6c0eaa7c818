"""A `stop()` in a body that has committed ends the loop, whatever becomes of its caller."""

import signal

import pytest
from harness import HANG_SECONDS

torch = pytest.importorskip("torch")

from scripts import point, run  # noqa: E402

from driftsum.torch import Replica  # noqa: E402

LEFT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="VW5's remainder")


@pytest.mark.parametrize("has", ["nothing", "a buffer", pytest.param("a handler", marks=LEFT)])
@pytest.mark.parametrize("caller", [0, 1])
def test_the_stop_outlives_its_caller(launch, tmp_path, caller, has):
    def script():
        def body(i):
            model(torch.ones(1)).sum().backward()
            if i == 3 and replica.index == caller:
                replica.stop()

        def update():
            point(f"update {replica.iteration}")
            optimizer.step()

        model = torch.nn.Linear(1, 1)
        if has == "a handler":
            signal.signal(signal.SIGUSR1, lambda *_: None)
        elif has == "a buffer":
            model.register_buffer("table", torch.zeros(1))
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        replica = Replica(model, optimizer, update=update)
        replica.run(10, body)
        replica.wait_for_all(HANG_SECONDS)
        return replica.iteration

    assert run(launch, tmp_path / "job", script, kills=[(caller, "update 3")]).results == [4, 4]
