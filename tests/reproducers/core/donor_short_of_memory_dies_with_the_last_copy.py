#!/usr/bin/env python
"""One rank of two is killed, while the other has only 20 MiB to spare for 5 s.

The survivor finds no room for a heal's pieces. Entering raises `OutOfMemory`, so it ends, unsaved,
with the only copy. In the control it has 200 MiB to spare.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(8 << 20)
def save():
    if comm.committed >= 20 and not os.path.exists("was_short"):
        open("was_short", "w").close()
        leave_room({200 if CONTROL else 20})
        signal.alarm(5)
    return weights
signal.signal(signal.SIGALRM, lambda *_: leave_room(4096))
with driftsum.init(replica_size=1) as comm:
    comm.share_state(save, lambda loaded: np.copyto(weights, loaded))
    while comm.committed < 25:
        if RANK == 1 and comm.committed == 20 and not os.path.exists("was_short"):
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(lambda: np.add(weights[:1], 1, out=weights[:1])) as it:
            comm.all_reduce(np.ones(1 << 17))
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 2, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("commit", count=20)
    until(job.has_ended)
    if job.count() == 25:
        return True, "the replacement was healed, and the job finished"
    codes, kept = job.codes(), job.resume() if job.has_ended() else None
    return False, f"launchers exited with {codes} at 20 commits, and {kept} were kept"


main(scenario)
