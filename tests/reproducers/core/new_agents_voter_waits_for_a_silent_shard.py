#!/usr/bin/env python3
"""Three hosts each hold one shard. Host 1 falls silent before it votes, and the others wait in
their votes. Host 0's agent dies, and is started again. Then hosts 0 and 2 are pre-empted. Both must
save their shards of the 5 commits (P190).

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
    job = Job(PROGRAM, 3, replica_size=3, checkpoints="folder", patience=2)

    def agent():
        with contextlib.suppress(LookupError):
            return job.agent(0)

    job.launch()
    job.expect("summed", 3)
    os.kill(job.agent(1), signal.SIGSTOP)
    Path("computed0").touch()
    Path("computed2").touch()
    job.expect("votes", 2)
    time.sleep(1)  # Nothing tells that the votes are cast.
    if not CONTROL:
        os.kill(first := agent(), signal.SIGKILL)
        assert until(lambda: agent() not in (None, first))
    job.launchers[0].terminate()
    job.launchers[2].terminate()
    until(lambda: None not in job.codes()[::2], 25)
    files = sorted(it.name for it in Path("folder").glob("iteration-000000005*/shard-*"))
    text = f"after SIGTERM the exit codes are {job.codes()}, and the folder has {files}"
    return {"shard-0-of-3", "shard-2-of-3"} <= set(files), text


main(scenario)
