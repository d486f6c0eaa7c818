#!/usr/bin/env python3
"""Three of five hosts have done their work, and are killed just before they close. A group of the
other two stalls, though it needs none of them. P125. In the control they close.
"""

import signal

from _job import CONTROL, Job, verdict

job = Job(
    """
import driftsum
with driftsum.init() as comm:
    comm.barrier()
    if RANK >= 2:
        say("DONE", RANK), time.sleep(1000 * ("fault" in sys.argv))
    else:
        pair = comm.group([0, 1])
        while not os.path.exists("gone"): time.sleep(0.05)
        for _ in range(50): pair.barrier(), time.sleep(0.1)
        say("FINISHED")
""",
    hosts=5,
    ranks=1,
    flags=(),
    patience="2s",
).start(*["fault"] * (not CONTROL))
for host in (2, 3, 4):
    job.until(f"DONE {host}")
if not CONTROL:
    # The first death begins a view change, and the others take its quorum.
    job.signal(3, signal.SIGSTOP), job.signal(4, signal.SIGSTOP)
    for host in (2, 3, 4):
        job.signal(host, signal.SIGKILL)
        job.wait(hosts=[host])
(job.folder / "gone").touch()
has_finished = job.sees("FINISHED", 25)
verdict(not has_finished, f"the pair has {'finished' if has_finished else 'stalled'}")
