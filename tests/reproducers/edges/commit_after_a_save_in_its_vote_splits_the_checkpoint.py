#!/usr/bin/env python3
"""A sharded job is pre-empted while one host's agent is paused, after its rank has voted. The other
rank saves the last commit in its vote. The agent goes on, and the vote commits. The rank that has
saved gives its state up, and the other saves the new commit. So no checkpoint is whole, and
nothing says so. --control: the agent goes on before the signal.
"""

import os
import signal
import subprocess
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
weights, gradient = np.zeros(4), np.zeros(4)
def load(state):
    weights[:] = state
def update():
    weights[:] += gradient
with driftsum.init(replica_size=2) as comm:
    comm.share_state(weights.copy, load)
    while True:
        with comm.iteration(update) as it:
            gradient[:] = 1
            comm.all_reduce(gradient, op="avg")
            if it.number == 5 and not os.path.exists("resumed"):
                note("summed")
                wait_for(f"vote{RANK}")
                note("votes")
        note("commit", count=comm.committed)
        time.sleep(0.05)
"""


def scenario():
    job = Job(PROGRAM, 2, checkpoints=os.path.abspath("saves"), patience=2)
    env = os.environ | {"DRIFTSUM_TOKEN": job.settings["token"], "DRIFTSUM_JOB": "job"}

    def vote(rank):
        Path(f"vote{rank}").touch()
        # After its note, the rank next sleeps in the wait for its vote's outcome.
        stat = Path(f"/proc/{job.expect('votes', rank=rank)[0]['pid']}/stat")
        assert until(lambda: stat.read_text().split()[2] == "S")

    job.launch()
    job.expect("summed", 2)
    vote(0)
    # Once the agent has answered this, it has passed the vote on.
    subprocess.run(["driftsum", "status", "127.0.0.1:14601"], env=env, capture_output=True)
    os.kill(agent := job.agent(0), signal.SIGSTOP)
    vote(1)
    if CONTROL:
        os.kill(agent, signal.SIGCONT)

    def end_the_pause():
        if not CONTROL:
            until(lambda: list(Path("saves").glob("*/shard-1-of-2")), 15)
            os.kill(agent, signal.SIGCONT)

    kept, text = job.preempt_and_resume(end_the_pause)
    return kept >= 5, text


main(scenario)
