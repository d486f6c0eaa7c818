#!/usr/bin/env python3
"""`save` packs the layers into the flat buffer that the body uses for gradients. That is free
where `save` is documented to run: as the rank enters an iteration. One host's agent is paused for
longer than `timeout`, after its rank has voted. The rank runs `save` in that wait, and `update`
then takes the weights for the gradient. No error is raised. --control: no pause.
"""

import os
import signal
import subprocess
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
layers, flat = [np.zeros(2), np.zeros(2)], np.zeros(4)
def save():
    note("save", count=comm.committed)
    return np.concatenate(layers, out=flat)
def load(state):
    layers[:] = np.split(state, 2)
def update():
    for layer, gradient in zip(layers, np.split(flat, 2)):
        layer += gradient
with driftsum.init(replica_size=1) as comm:
    comm.share_state(save, load)
    while comm.committed < 10:
        try:
            with comm.iteration(update) as it:
                flat[:] = 1
                comm.all_reduce(flat, op="avg")
                if it.number == 5:
                    note("summed")
                if (RANK, it.number) == (1, 5):
                    wait_for("go-on")
        except driftsum.Timeout:
            pass
    note("done", weight=layers[0][0])
"""


def scenario():
    options = "--restart --hang-timeout 5m"
    job = Job(PROGRAM, 2, options, checkpoints=os.path.abspath("saves"), timeout=8)
    env = os.environ | {"DRIFTSUM_TOKEN": job.settings["token"], "DRIFTSUM_JOB": "job"}
    job.launch()
    job.expect("summed", 2)
    # After its note, rank 0 next sleeps in the wait for its vote's outcome.
    stat = Path(f"/proc/{job.events('summed', rank=0)[0]['pid']}/stat")
    assert until(lambda: stat.read_text().split()[2] == "S")
    # Once the agent has answered this, it has passed the vote on.
    subprocess.run(["driftsum", "status", "127.0.0.1:14601"], env=env, capture_output=True)
    if not CONTROL:
        os.kill(agent := job.agent(0), signal.SIGSTOP)
        Path("go-on").touch()
        until(lambda: job.events("save", rank=0, count=5), 15)
        os.kill(agent, signal.SIGCONT)
    Path("go-on").touch()
    weights = [it["weight"] for it in job.expect("done", 2)]
    return weights == [10, 10], f"ten steps of 1 left the replicas with {weights}"


main(scenario)
