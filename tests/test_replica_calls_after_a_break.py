"""Every rank leaves a `Replica`'s loop with `break`, and then makes a collective call."""

import pytest
from harness import MEMORY

import driftsum

torch = pytest.importorskip("torch")

from test_replica import started  # noqa: E402

from driftsum.torch import Replica  # noqa: E402

IS_OPEN = pytest.mark.xfail(strict=True, raises=driftsum.Aborted, reason="break aborts an attempt")


@pytest.mark.parametrize("waits_first", [pytest.param(False, marks=IS_OPEN), True])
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
