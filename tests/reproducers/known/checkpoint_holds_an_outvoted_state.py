#!/usr/bin/env python3
"""A bit flips in the first of three replicas. The job later outvotes it, but has saved its state
first, and resumes from that. P69, P108.
"""

from _job import CONTROL, Job, cannot_run, verdict
from _replica import START

job = Job(
    START
    + """
def on_commit(_):
    if replica.iteration == 10 and RANK == 0 and "fault" in sys.argv:
        model.weight.detach().numpy().view("u4")[0, 0] ^= 1 << 31  # As faulty memory would.
    if replica.iteration == 20:
        say("SAVED", replica.save_checkpoint("latest"))
        if RANK: say("MOST HAD", digest())
replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit)
if "resume" in sys.argv:
    replica.load_checkpoint("latest")
    say("RESUMED", digest())
replica.run(30, backward)
replica.wait_for_all(seconds=20)
""",
    ranks=3,
).start(*["fault"] * (not CONTROL))
if job.wait() != [0]:
    cannot_run("the job failed", job.log)
if not job.find("SAVED True"):
    verdict(False, "no save was reported")
job.start("resume").wait()
got, due = set(job.find("RESUMED (.*)")), set(job.find("MOST HAD (.*)"))
verdict(
    got != due,
    f"the checkpoint of iteration 20 resumed with weights {got}; due: {due}, which two replicas "
    "of three had",
)
