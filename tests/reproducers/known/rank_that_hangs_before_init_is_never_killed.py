#!/usr/bin/env python3
"""A replacement hangs before `init`, as on a stuck mount. Nothing kills it, so the survivor times
out and takes the state along. P100.
"""

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    """
if os.path.exists("killed") and "hangs" in sys.argv and once("hung"): time.sleep(1000)
"""
    + START
    + """
def body(i):
    if i == 10 and RANK == 1: die_once()
    backward(i)
replica = driftsum.torch.Replica(model, optimizer)
replica.run(20, body)
say("FINISHED")
""",
    flags=["--restart", "--hang-timeout", "15s"],
    timeout="50s",
    patience="2s",
).start("fault", *["hangs"] * (not CONTROL))
job.until("KILLED")
codes = job.wait(130)
verdict(
    codes != [0],
    f"the launcher {'still ran after 130 s' if codes == [None] else f'ended with {codes}'}, and "
    f"{len(job.find('] FINISHED'))} ranks finished; due: 0 and 2",
)
