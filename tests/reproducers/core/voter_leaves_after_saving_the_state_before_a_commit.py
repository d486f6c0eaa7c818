#!/usr/bin/env python3
"""Two hosts hold one shard each of a `Replica`. Nothing reaches host 1, so it doesn't hear that its
vote has committed. Both are pre-empted at once, and host 1 saves the state from before its vote. It
must stay, and save the same state as host 0 too (P190). Needs `ss` and `nft`.

--control: the network heals before the hosts are pre-empted.
"""

import re
import subprocess
import time
from pathlib import Path

from _job import CONTROL, Job, main, until

PROGRAM = """
import torch, driftsum.torch
driftsum.torch.init_process_group()
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=1)
def body(i):
    model(torch.ones(1)).sum().backward()
    torch.distributed.barrier()
    if i == 5:
        note("summed")
        wait_for("computed" if RANK else ".")
def update():
    optimizer.step()
    note("commit", count=replica.iteration + 1)
replica = driftsum.torch.Replica(model, optimizer, update=update)
replica.run(100, body)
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
    job.launchers[1].terminate()
    until(job.has_ended, 40)
    files = sorted(f"{it.parent.name[:19]}/{it.name}" for it in Path("folder").glob("*/shard-*"))
    whole = [f"iteration-{job.count():09}/shard-{it}-of-2" for it in range(2)]
    return files[-2:] == whole, f"the exit codes are {job.codes()}, and the folder has {files}"


main(scenario)
