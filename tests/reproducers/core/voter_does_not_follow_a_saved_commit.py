#!/usr/bin/env python3
"""Two hosts hold one shard each. Nothing reaches host 1, so it doesn't hear that its vote has
committed. Both are pre-empted, and host 0 saves its shard of that commit. Host 1 must save the
same state, though the network never heals (P190). Needs `ss` and `nft`.

--control: the network heals before the hosts are pre-empted.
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
        try:
            comm.barrier()
        except driftsum.Incomplete:
            pass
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
    job.launchers[0].wait(60)
    job.launchers[1].terminate()
    until(job.has_ended, 40)
    files = sorted(f"{it.parent.name[:19]}/{it.name}" for it in Path("folder").glob("*/shard-*"))
    whole = [f"iteration-{job.count():09}/shard-{it}-of-2" for it in range(2)]
    return files[-2:] == whole, f"the exit codes are {job.codes()}, and the folder has {files}"


main(scenario)
