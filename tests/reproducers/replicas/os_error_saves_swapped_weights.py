#!/usr/bin/env python
"""A body evaluates with averaged weights, which it swaps in by `.data.copy_`, as EMA packages do.

The held-out data's disk is away just then, so an `OSError` ends all bodies. The next launch must
end with an undisturbed run's weights. In the control the swap is `copy_` on the weight itself.
"""

import _job


def rank(case):
    import copy

    import torch
    from torch import nn

    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    average = copy.deepcopy(model).requires_grad_(False)
    pairs = list(zip(model.parameters(), average.parameters(), strict=True))

    @torch.no_grad()
    def put(values):
        for (weight, _), value in zip(pairs, values, strict=True):
            (weight if _job.CONTROL else weight.data).copy_(value)

    def body(i):
        _job.note("body", i)
        if i == 5:
            own = [weight.detach().clone() for weight, _ in pairs]
            put(average.parameters())
            torch.distributed.barrier()
            _job.Path(case).read_text()
            put(own)
        model(_job.data(i, comm.rank, 3, 4)).square().mean().backward()

    def update():
        optimizer.step()
        for weight, mean in pairs:
            mean.lerp_(weight.detach(), 0.1)

    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    driftsum.torch.Replica(model, optimizer, update=update, state=[average]).run(8, body)
    _job.note("weights", _job.whole(model.parameters()))


def check():
    held_out, saves = _job.FOLDER / "held out", _job.FOLDER / "saves"
    failed = _job.Job(2, str(held_out), checkpoints=saves)
    if "FileNotFoundError" not in failed.output:
        _job.verdict(2, f"the first launch has not met the fault: {failed.output[-2000:]}")
    held_out.touch()
    resumed = _job.Job(2, str(held_out), checkpoints=saves).require_success()
    calm = _job.Job(2, str(held_out)).require_success()
    off = _job.distance(calm.last("weights")[0], resumed.last("weights")[0])
    first = resumed.notes("body")[0][0]
    _job.verdict(off > 0, f"it went on at {first}, and ends {off:.2g} from an undisturbed run")


_job.main(rank, check)
