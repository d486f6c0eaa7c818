#!/usr/bin/env python3
"""Two hosts each hold the whole state. Host 1 falls silent, and host 0 waits in its vote. Its agent
dies, and is started again. Then host 0 is pre-empted. It must save its 5 commits (P190).

--control: the agent lives.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
with driftsum.init() as comm:
    state = dict(count=0)
    comm.share_state(lambda: state, state.update)
    while True:
        with comm.iteration(lambda: state.update(count=state["count"] + 1)) as it:
            comm.all_reduce(np.ones(1))
            if it.number == 5:
                note("summed")
                wait_for(f"computed{RANK}")
                note("votes")
"""


def scenario():
    job = Job(PROGRAM, 2, replica_size=1, checkpoints="folder", patience=2)

    def agent():
        with contextlib.suppress(LookupError):
            return job.agent(0)

    job.launch()
    job.expect("summed", 2)
    os.kill(job.agent(1), signal.SIGSTOP)
    Path("computed0").touch()
    job.expect("votes")
    time.sleep(1)  # Nothing tells that the vote is cast.
    if not CONTROL:
        os.kill(first := agent(), signal.SIGKILL)
        assert until(lambda: agent() not in (None, first))
    job.launchers[0].terminate()
    until(lambda: job.codes()[0] is not None, 25)
    files = [it.parent.name[:19] for it in Path("folder").glob("*/shard-0-of-1")]
    text = f"after SIGTERM, host 0's exit code is {job.codes()[0]}, and the folder has {files}"
    return files == ["iteration-000000005"], text


main(scenario)
