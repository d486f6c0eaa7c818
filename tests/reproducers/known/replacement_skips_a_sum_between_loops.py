#!/usr/bin/env python3
"""A sum between two loops returns a replacement's own input, with only a warning. The second loop
then trains wrongly. P2, P67, P105.
"""

from _job import CONTROL, Job, cannot_run, verdict
from _replica import START

script = (
    START
    + """
replica = driftsum.torch.Replica(model, optimizer)
replica.run(10, backward)
dist.all_reduce(samples := torch.tensor([100.0 + RANK]))  # How many the second phase has.
say("SUM", samples.item())
def body(i):
    if i == 15 and RANK == 1: die_once()
    inputs = torch.randn(4, 8, generator=torch.Generator().manual_seed(i * 100 + RANK))
    ((model(inputs)[:, 0] - inputs.sum(1)).square().sum() * 50 / samples[0]).backward()
replica.run(30, body)
say("WEIGHTS", digest())
"""
)
calm, other = Job(script).start(), Job(script).start(*["fault"] * (not CONTROL))
if calm.wait() != [0]:
    verdict(
        False, "the script is refused before any fault"
    ) if "ConfigError" in calm.log else cannot_run("the undisturbed job failed", calm.log)
codes = other.wait()
got, due = (sorted(set(it.find("WEIGHTS (.*)"))) for it in (other, calm))
verdict(
    codes != [0] or got != due,
    f"the sum gave {other.find(r'SUM ([0-9.]+)')}, and the job ended with {codes} and weights "
    f"{got}; due: 201 and {due}",
)
