#!/usr/bin/env python
"""After each epoch the script steps a `StepLR`, and then saves if the loss is the best so far.

It changes nothing after the save. A job that resumes from it must end with an undisturbed one's
weights. The control's scheduler changes the rate in every epoch.
"""

import _job


class Best:
    loss = float("inf")

    def state_dict(self):
        return {"loss": self.loss}

    def load_state_dict(self, state):
        self.loss = state["loss"]


def rank(case):
    import torch

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model, best = torch.nn.Linear(4, 2), Best()
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1 if _job.CONTROL else 4)

    def body(i):
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()

    def evaluate():
        return model(_job.data(99, 0, 64, 4)).square().mean().item()

    replica = driftsum.torch.Replica(
        model, optimizer, state=[scheduler, best], update=optimizer.step
    )
    if is_resumed := _job.Path(case).exists():
        replica.load_checkpoint(case)
    for epoch in range(1, 7):
        replica.run(3 * epoch, body)
        loss = replica.record(evaluate)
        scheduler.step()
        if loss < best.loss:
            best.loss = loss
            replica.save_checkpoint(case)
        if epoch == 2 and case.endswith("stopped") and not is_resumed:
            return
    _job.note("weights", _job.whole(model.parameters()))


def check():
    calm, stopped = (str(_job.FOLDER / it) for it in ("calm", "stopped"))
    due = _job.Job(1, calm).require_success().last("weights")[0]
    _job.Job(1, stopped).require_success()
    if (resumed := _job.Job(1, stopped)).was_refused():
        _job.verdict(1, f"the resume was refused. {resumed.first_error()}")
    off = _job.distance(due, resumed.last("weights")[0])
    _job.verdict(off > 0, f"the weights are {off:.2g} from an undisturbed run's. Due: 0")


_job.main(rank, check)
