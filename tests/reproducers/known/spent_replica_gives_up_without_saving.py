#!/usr/bin/env python3
"""With Gloo inside, a rank dies, and its replacement can't start. A survivor's check fails on a
stand-in.

Its replica must start again. It waits `timeout` for another to take its state, and then fails. It
has the only copy, so it must first save that in the job's folder (P60). With --control no
`max_missing` covers the rank.
"""

from _job import CONTROL, Job, verdict
from _tied import SET_UP

CANNOT_START = 'if os.path.exists("killed"): time.sleep(600)'
SCRIPT = """
def body(i):
    replica.present
    if i == 5: once(f"begun{RANK}")
    if i == 5 and RANK == 2: wait_for("begun0"), wait_for("begun1"), die_once()
    step(i)
    if comm.shard == 0: assert model.weight.grad.norm() > 0, "the gradient has vanished"
    dist.all_reduce(torch.ones(1), group=inside, async_op=True)
replica = driftsum.torch.Replica(model, optimizer)
replica.run(20, body)
"""
settings = dict(checkpoints="saved", timeout="15s", max_missing=0 if CONTROL else 2)
job = Job(CANNOT_START + SET_UP + SCRIPT, hosts=2, ranks=2, **settings).start("fault")
job.until("KILLED", 120)
job.until("rank [01] failed", 120)
saved = [it.parent.name for it in job.folder.glob("saved/iteration-*/whole")]
verdict(not saved, f"the last replica has failed after 5 iterations, and the folder has {saved}")
