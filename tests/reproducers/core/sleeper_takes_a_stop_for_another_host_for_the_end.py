#!/usr/bin/env python3
"""One of three hosts is paused. One other gets SIGTERM, on which both programs leave their loops
and close. The third wakes, and must not be told that the job has finished (P190, P61).

--control: both get SIGTERM.
"""

import os
import signal

from _job import CONTROL, Job, main, until

PROGRAM = """
notices = []
signal.signal(signal.SIGTERM, lambda *_: notices.append(1))
try:
    with driftsum.init() as comm:
        comm.share_state(lambda: 0, lambda _: None)
        while comm.committed < 1_000_000:
            with comm.iteration(lambda: note("commit", count=comm.committed)) as it:
                comm.all_reduce(stops := np.array([len(notices)]))
                time.sleep(0.02)
            if it.committed and stops[0]:
                break
except driftsum.Error as error:
    note("error", kind=type(error).__name__, text=str(error))
    sys.exit(not isinstance(error, driftsum.Closed))
"""


def scenario():
    times = {"patience": "1s", "silence": "1s", "timeout": "6s"}
    job = Job(PROGRAM, 3, replica_size=1, max_missing=1, checkpoints="folder", **times)
    job.launch()
    sleepers = [job.launchers[2].pid, job.expect("commit", 3, rank=2)[0]["pid"], job.agent(2)]
    for pid in sleepers:
        os.kill(pid, signal.SIGSTOP)
    job.expect("commit", len(job.events("commit", rank=0)) + 5, rank=0)
    for host in range(1 + CONTROL):
        job.launchers[host].terminate()
    until(lambda: None not in job.codes()[:2])
    for pid in sleepers:
        os.kill(pid, signal.SIGCONT)
    # It may also wait for the others' next launch.
    errors = [it["text"] for it in until(lambda: job.events("error", rank=2), 20)]
    until(job.has_ended, 5 * len(errors))
    is_right = not job.events("error", kind="Closed") and 0 not in job.codes()[2:]
    return is_right, f"rank 2 got the errors {errors}, and the exit codes are {job.codes()}"


main(scenario)
