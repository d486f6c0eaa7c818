#!/usr/bin/env python
"""A host of three is repaired, and has too little memory for the job's sum.

`max_missing` covers it, and the job was going on without it. But its `OutOfMemory` is raised in
the healthy ranks' blocks too, so they end, unsaved. In the control it has enough memory.
"""

import resource
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
weights, gradient = np.zeros(4), np.zeros(8 << 20, np.float32)
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, lambda loaded: np.copyto(weights, loaded))
    if RANK == 2 and comm.joined_late:
        note("back")
        wait_for("limited")
    while True:
        with comm.iteration(lambda: np.add(weights, 1, out=weights)) as it:
            note("body", is_late=comm.joined_late, number=it.number)
            time.sleep(0.05)
            comm.all_reduce(gradient)
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 3, checkpoints=Path.cwd() / "saved", max_missing=1)
    job.launch()
    healthy = job.expect("commit", count=10, rank=0)[0]["pid"]
    job.launchers[2].terminate()
    job.launchers[2].wait(60)
    job.launch(2)
    job.expect("back")
    agent = job.agent(2)
    used = int(Path(f"/proc/{agent}/statm").read_text().split()[0]) * resource.getpagesize()
    limit = used + ((4096 if CONTROL else 85) << 20)
    resource.prlimit(agent, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
    Path("limited").touch()
    count = job.expect("body", rank=2, is_late=True)[0]["number"]
    until(lambda: job.has_ended() or job.events("commit", pid=healthy, count=count + 5))
    if job.events("commit", pid=healthy, count=count + 5):
        return True, "the healthy ranks went on"
    codes, kept = job.codes(), job.resume() if job.has_ended() else None
    return False, f"launchers exited with {codes} at {count} commits, and {kept} were kept"


main(scenario)
