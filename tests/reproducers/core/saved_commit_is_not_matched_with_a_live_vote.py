#!/usr/bin/env python3
"""Two hosts hold one shard each. For a few seconds nothing reaches host 1, so it doesn't hear that
its vote has committed. Host 0 is pre-empted meanwhile, and saves its shard of that commit. The
network heals, and host 0 is launched again. Its file and host 1's vote make a whole state, so the
job must go on from there (P60, P190). Needs `ss` and `nft`.

--control: the network heals before host 0 is pre-empted.
"""

import re
import subprocess
import time
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
def update():
    state["count"] += 1
    note("commit", count=state["count"])
with driftsum.init() as comm:
    state = dict(count=0)
    comm.share_state(lambda: state, state.update)
    while True:
        with comm.iteration(update) as it:
            comm.all_reduce(np.ones(1))
            if it.number == 5:
                note("summed")
                wait_for("computed" if RANK else ".")
        time.sleep(0.02)
"""


def deafen(agent):
    """Drops what is sent to this process, and all new connections."""
    sockets = subprocess.check_output(["ss", "-tnp"], text=True)
    ports = ", ".join(set(re.findall(rf":(\d+) +\S+:\d+ +users:.*pid={agent},", sockets)))
    rules = f"tcp dport {{ {ports} }} drop; tcp flags syn drop;"
    chain = f"chain deaf {{ type filter hook input priority 0; {rules} }}"
    subprocess.run(["nft", f"table inet cut {{ {chain}; }}"], check=True)
    return lambda: subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)


def scenario():
    job = Job(PROGRAM, 2, replica_size=2, checkpoints="folder", patience=3)
    job.launch()
    job.expect("summed", 2)
    time.sleep(2)  # Nothing tells that host 0's vote has arrived.
    heal = deafen(job.agent(1))
    Path("computed").touch()
    job.expect("commit", count=6, rank=0)
    if CONTROL:
        heal()
        job.expect("commit", count=6, rank=1)
    job.launchers[0].terminate()
    code = job.launchers[0].wait(60)
    files = [f"{it.parent.name[:19]}/{it.name}" for it in Path("folder").glob("*/shard-*")]
    if not CONTROL:
        heal()
    before = job.count()
    Path("record").write_text("")
    job.launch(0)
    until(lambda: job.has_ended() or job.events("commit", rank=0))
    after = [it["count"] for it in job.events("commit", rank=0)][:1]
    text = f"host 0 exited with {code} after {before} commits, and left {files}. Launched again,"
    return after == [before + 1], f"{text} it committed {after}. The exit codes are {job.codes()}"


main(scenario)
