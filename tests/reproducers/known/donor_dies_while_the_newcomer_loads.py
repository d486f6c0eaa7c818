#!/usr/bin/env python3
"""The only donor is killed while a replacement, which has the whole state already, is in `load`. As
in seed 25007313727. P60.
"""

from _job import CONTROL, Job, verdict

job = Job(
    """
import driftsum, numpy as np
comm, state = driftsum.init(), np.zeros(1)
open(f"pid-{RANK}", "w").write(str(os.getpid()))
def kill_the_donor():
    if RANK == 1 and once("donor"):
        os.kill(int(open("pid-0").read()), signal.SIGKILL), say("DONOR GONE"), time.sleep(0.5)
def load(saved):
    if "loading" in sys.argv: kill_the_donor()
    np.copyto(state, saved), say("LOADED", int(state[0]))
comm.share_state(lambda: state, load)
while comm.committed < 20:
    with comm.iteration(lambda: np.add(state, 1, out=state)) as it:
        if it.number == 10 and RANK == 1: die_once()
        if it.number == 12: kill_the_donor()
        comm.barrier()
say("FINISHED", int(state[0]))
""",
    hosts=2,
    ranks=1,
    replica_size=1,
    timeout="30s",
).start("fault", *["loading"] * (not CONTROL))
job.until("DONOR GONE")
codes = job.wait(60)
verdict(
    codes != [0, 0],
    f"replacements loaded {job.find('LOADED (.*)')}, the launchers ended with {codes}, and "
    f"'state is lost' came {len(job.find('state is lost'))} times; due: [0, 0]",
)
