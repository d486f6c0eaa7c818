#!/usr/bin/env python3
"""A host is killed, and the job finishes without it. Its launcher is then started again, and holds
the host for all of `timeout`. P61. In the control it is started before the end.
"""

import signal

from _job import CONTROL, Job, cannot_run, verdict

job = Job(
    """
import driftsum, numpy as np
comm, state = driftsum.init(), np.zeros(1)
comm.share_state(lambda: state, lambda it: np.copyto(state, it))
while comm.committed < 100:
    with comm.iteration(lambda: np.add(state, 1, out=state)) as it:
        comm.barrier(), say("AT", it.number), time.sleep(0.1)
""",
    hosts=3,
    ranks=1,
    replica_size=1,
    max_missing=1,
).start()
job.until("AT 5")
job.signal(2, signal.SIGKILL)
job.wait(hosts=[2])
if not CONTROL and job.wait(hosts=[0, 1]) != [0, 0]:
    cannot_run("the other hosts did not finish", job.log)
(code,) = job.start(hosts=[2]).wait(30, hosts=[2])
verdict(code is None, f"after 30 s the new launcher's exit code is {code}")
