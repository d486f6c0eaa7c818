#!/usr/bin/env python3
"""Nothing restarts the ranks of a plain job. Two of its three hosts are killed, and are started
again by hand. The job never goes on. P37, P43. In the control one host is killed.
"""

import signal

from _job import CONTROL, Job, verdict

job = Job(
    """
import driftsum
comm = driftsum.init()
while True:
    comm.barrier(), say("STEP", *sys.argv[1:]), time.sleep(0.1)
""",
    hosts=3,
    ranks=1,
    flags=(),
    max_missing=1,
    patience="2s",
).start()
job.until("STEP")
killed = [2] if CONTROL else [1, 2]
for number in (signal.SIGSTOP, signal.SIGKILL):
    for host in killed:
        job.signal(host, number)
job.wait(hosts=killed)
goes_on = job.start("again", hosts=killed).sees("STEP again", 25)
verdict(not goes_on, f"the new ranks took part in {len(goes_on)} steps")
