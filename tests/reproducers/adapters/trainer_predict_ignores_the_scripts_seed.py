#!/usr/bin/env python
"""`set_seed(n); trainer.predict(...)` with a model that samples. Seeds 1, 1 and 2 are tried.

Equal seeds must give equal samples, and others not. `--control` runs the plain Trainer.
"""

from _job import CONTROL, ROLE, Job, report, verdict

if not ROLE:
    first, again, other = Job("gloo" if CONTROL else "driftsum").must_work().all("sum")
    verdict(first != again or first == other, f"seed 1: {first}, again: {again}, seed 2: {other}")

import _toy
import torch

Trainer = _toy.trainer_class()
import transformers  # noqa: E402


class Sampler(torch.nn.Linear):
    def forward(self, x):
        return {"samples": torch.randn_like(x)}


args = transformers.TrainingArguments("out", use_cpu=True, disable_tqdm=True)
for seeds in ([1, 1], [2]):
    trainer = Trainer(Sampler(1, 1), args)
    for seed in seeds:
        transformers.set_seed(seed)
        report(sum=float(trainer.predict([{"x": torch.zeros(2)}] * 32).predictions.sum()))
