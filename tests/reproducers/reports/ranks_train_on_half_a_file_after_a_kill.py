#!/usr/bin/env python3
"""Rank 0 writes the training file in Lightning's prepare_data, and is killed half way, as for lack
of memory. With max_missing=0 the barrier opens all the same, and the others train on the part that
is there. With --accelerate the barrier is wait_for_everyone().
"""

import json
import sys

from _job import CONTROL, PORT, ROLE, Job, digest, fault, report, verdict


def write():
    with open("rows.jsonl", "w", buffering=1) as file:
        for index, (x, y) in enumerate(_toy.rows(128, 1)):
            fault(f"row {index}")
            print(json.dumps([x.tolist(), y.item()]), file=file)


def read():
    rows = [(torch.tensor(x), y) for x, y in map(json.loads, open("rows.jsonl"))]  # noqa: SIM115
    report(rows=len(rows))
    return rows


if ROLE and "--accelerate" in sys.argv:
    import _toy
    import torch

    accelerator = _toy.accelerator()
    torch.manual_seed(0)
    if accelerator.is_main_process:
        write()
    accelerator.wait_for_everyone()
    net, draws = (
        _toy.net(),
        torch.utils.data.RandomSampler(rows := read(), replacement=True, num_samples=64),
    )
    model, optimizer, loader = accelerator.prepare(
        net,
        torch.optim.SGD(net.parameters(), 0.1),
        torch.utils.data.DataLoader(rows, 4, sampler=draws),
    )
    for _epoch in accelerator.epochs(2, loader):
        for x, y in loader:
            optimizer.zero_grad()
            accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
            optimizer.step()
    report(weights=digest(net.state_dict()))
elif ROLE:
    import _lightning
    import _toy
    import lightning
    import torch

    class Data(lightning.LightningDataModule):
        def prepare_data(self):
            write()

        def setup(self, stage):
            self.rows = read()

        def train_dataloader(self):
            return torch.utils.data.DataLoader(self.rows, 4)

    lightning.seed_everything(0)
    _toy.lightning_trainer(max_steps=5).fit(module := _lightning.Module(), Data())
    report(weights=digest(module.state_dict()))
else:
    due, job = (
        Job(PORT).must_work().last("weights"),
        Job(PORT, FAULT="" if CONTROL else "kill 0 row 40"),
    )
    is_bug = job.last("weights") not in (due, None) or job.code == "no end"
    verdict(
        is_bug,
        f"exit {job.code}, rank 1 read {job.all('rows', 1)} rows, weights {job.last('weights')}; "
        f"due 128 rows and {due}, or an error",
    )
