#!/usr/bin/env python
"""The weights of two replicas go wrong, each in its own way, and the job is pre-empted.

So whichever has written the file, the next launch must not train from it. The control has no fault.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
import torch, driftsum.torch
driftsum.torch.init_process_group(replica_size=1)
model, is_resumed = torch.nn.Linear(1, 1, bias=False), os.path.exists("resumed")

def body(i):
    if is_resumed:
        note("resumed", weight=model.weight.item())
        replica.stop()
    elif i == 5:
        model.weight.data += 1024 * (1 + RANK) * {not CONTROL}
    elif i == 7:
        note("spoilt")
    model(torch.zeros(1)).sum().backward()
    time.sleep(0.05)

replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters()), compare_every=10**9)
replica.run(10**9, body)
"""


def scenario():
    job = Job(PROGRAM, 1, "-n 2 --restart", checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("spoilt", 2)
    job.launchers[0].terminate()
    assert until(job.has_ended) and any(Path("saved").glob("*/shard-0-of-1")), "nothing was saved"
    Path("resumed").touch()
    job.launch()
    assert until(job.has_ended), "the job has not ended"
    weights = [it["weight"] for it in job.events("resumed")]
    is_refused = "had different states" in Path("host0.txt").read_text()
    is_right = max(weights) < 500 if weights else is_refused and not CONTROL
    return is_right, f"the next launch exits with {job.codes()}, and has trained from {weights}"


main(scenario)
