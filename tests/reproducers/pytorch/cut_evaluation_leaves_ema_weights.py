#!/usr/bin/env python3
"""An evaluation swaps the EMA's weights in, gathers predictions, and swaps the model's own back.

So it changes nothing. One rank is killed in it, with max_missing=0, which must leave an undisturbed
run's weights. The control has no kill.

  commit  it runs in on_commit
  record  it runs in replica.record(), and asserts that it has gathered every sample
  shrink  a recorded function shrinks the weights on purpose, and then evaluates
"""

import _job
import torch
import torch.distributed as dist
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn


def rank(case):
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    torch.manual_seed(0)
    model = nn.Linear(4, 4)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    ema = AveragedModel(model, multi_avg_fn=get_ema_multi_avg_fn(0.99))

    def body(i):
        (model(_job.data(i, comm.rank, 2, 4)) - 1).square().mean().backward()

    def update():
        optimizer.step()
        ema.update_parameters(model)

    def predict():
        if "kill" in case and comm.rank == 1 and not _job.CONTROL:
            _job.die_once()
        dist.all_gather_object(rows := [None] * 2, (comm.rank, model(torch.ones(4)).tolist()))
        return dict(rows)

    def evaluate():
        own = {name: it.clone() for name, it in model.state_dict().items()}
        model.load_state_dict(ema.module.state_dict())
        predictions = predict()
        assert "commit" in case or len(predictions) == 2
        model.load_state_dict(own)

    def shrink():
        model.weight.data *= 0.5
        return predict()

    def on_commit(commit):
        if "commit" in case and commit.iteration == 19:
            evaluate()

    replica = driftsum.torch.Replica(
        model, optimizer, state=[ema], update=update, on_commit=on_commit
    )
    replica.run(20, body)
    if "commit" not in case:
        replica.record(shrink if "shrink" in case else evaluate)
    replica.run(24, body)
    _job.note("weights", _job.whole(model.parameters()))
    dist.destroy_process_group()


def check():
    seen, is_wrong = [], False
    for case in ("commit", "record", "shrink"):
        if (calm := _job.Job(2, case, restarts=1)).was_refused():
            seen.append(f"{case}: refused")
            continue
        job = _job.Job(2, f"{case} kill", restarts=1).require_success()
        off = _job.distance(calm.last("weights")[0], job.last("weights")[0])
        is_wrong |= off > 0
        seen.append(f"{case}: {off:.2g}")
    _job.verdict(
        is_wrong,
        f"exit 0, and this far from an undisturbed run's weights: {'; '.join(seen)}. Due: 0",
    )


_job.main(rank, check)
