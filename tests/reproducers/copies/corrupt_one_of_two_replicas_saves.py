#!/usr/bin/env python
"""A weight changes in the first of two replicas, and both then call `save_checkpoint`.

No checkpoint may be confirmed with that weight. The control has three replicas.
"""

from _job import CONTROL, Job, main

PROGRAM = """
import torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model = torch.nn.Linear(1, 1, bias=False)
replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), lr=0.1))
replica.run(5, lambda _: model(torch.ones(1)).sum().backward())
model.weight.data += 1024 * (RANK == 0)
try:
    replica.save_checkpoint("saved")
except driftsum.Diverged:
    pass  # Nothing was confirmed. The load below shows whether anything was published even so.
if RANK == 1:
    if os.path.exists("saved/.metadata"):
        replica.load_checkpoint("saved")
    note("loaded", weight=model.weight.item())
"""


def scenario():
    job = Job(PROGRAM, 1, f"-n {3 if CONTROL else 2}")
    job.launch()
    weight = job.expect("loaded")[0]["weight"]
    return weight < 500, f"the checkpoint has the weight {weight}"


main(scenario)
