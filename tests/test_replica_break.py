"""Every rank leaves a `Replica`'s loop with `break`, but one comes to that iteration late."""

import pytest
from harness import MEMORY, until

torch = pytest.importorskip("torch")

from test_status import status  # noqa: E402
from torch_jobs import started  # noqa: E402

from driftsum.torch import Replica  # noqa: E402


def test_a_rank_that_is_late_reaches_the_break_that_the_others_have_taken(launch):
    def train(_):
        model = torch.nn.Linear(1, 1)
        MEMORY.replica = Replica(model, torch.optim.SGD(model.parameters()))
        MEMORY.replica.run(2, lambda _: model(torch.ones(1)).sum().backward())

    def stop(_):
        for _ in MEMORY.replica.iterations(9):
            break

    def can_do_no_more():
        now = status(job)
        awaited = [step["waiting_for"] for step in now["steps"]]
        return now["epoch"] > epoch or {"kind": "calls", "ranks": [1]} in awaited

    job = started(launch, [[0, 1]])
    job.run(train)
    epoch = status(job)["epoch"]
    job[0].start(stop)
    until(can_do_no_more)
    job[1].run(stop)
    job[0].result()
