#!/usr/bin/env python
"""One rank of three is killed. Its next five replacements lack the memory for a copy of the state.

Each failed heal counts as an abort, so the two healthy ranks get `TooManyAborts`, and their state
is lost. In the control, those five replacements are killed as they load, which costs only time.
"""

from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = f"""
weights = np.zeros(128 << 20, np.uint8)
is_short = RANK == 2 and 1 <= RESTARTS <= 5
def load(loaded):
    if is_short:
        os.kill(os.getpid(), signal.SIGKILL)
    weights[0] = loaded[0]
def update():
    weights[0] += 1
with driftsum.init(replica_size=1) as comm:
    comm.share_state(lambda: weights, load)
    if is_short and not {CONTROL}:
        leave_room(120)
    while comm.committed < 25:
        if RANK == 2 and comm.committed == 20 and not RESTARTS:
            os.kill(os.getpid(), signal.SIGKILL)
        with comm.iteration(update) as it:
            comm.all_reduce(np.ones(4))
        if it.committed:
            note("commit", count=int(weights[0]))
"""


def scenario():
    job = Job(PROGRAM, 3, checkpoints=Path.cwd() / "saved")
    job.launch(prefix=["prlimit", f"--as={64 << 30}:unlimited"])
    job.expect("commit", count=20)
    until(job.has_ended, 90)
    if job.count() == 25:
        return True, "the sixth replacement was healed, and the job finished"
    codes = job.codes()
    kept = job.resume() if job.has_ended() else None
    return False, f"launchers exited with {codes} at 20 commits, and {kept} were kept"


main(scenario)
