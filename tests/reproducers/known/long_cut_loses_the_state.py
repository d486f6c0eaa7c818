#!/usr/bin/env python3
"""The network is down for longer than `timeout` under the manual's own loop. No process is harmed,
but all state is lost. P60, P99.
"""

import atexit
import os
import subprocess
import time

from _job import CONTROL, Job, cannot_run, verdict
from _replica import START

job = Job(
    START
    + """
def body(i):
    if i == 20 and once(f"waited-{RANK}"): say("AT 20"); time.sleep(2)
    backward(i)
replica = driftsum.torch.Replica(model, optimizer)
replica.run(40, body)
say("FINISHED", replica.iteration)
""",
    hosts=2,
    ranks=1,
    timeout="15s",
    patience="2s",
).start()
job.until("AT 20")
table, ports = f"cut{os.getpid()}", ", ".join(map(str, job.ports))


def mend():
    return subprocess.run(["nft", "delete", "table", "inet", table], capture_output=True)


atexit.register(mend)
rules = (
    f"table inet {table} "
    f"{{ chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}; }}\n"  # noqa: E501
)
if subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode:
    cannot_run("nft needs root")
time.sleep(8 if CONTROL else 45)
mend()
codes = job.wait(60)
verdict(
    codes != [0, 0],
    f"after a cut at iteration 20 the launchers ended with {codes}, and ranks raised "
    f"{sorted(set(job.find(r'driftsum[._a-z]*[.]([A-Z][A-Za-z]+):')))}; due: 40 iterations and "
    "[0, 0]",
)
