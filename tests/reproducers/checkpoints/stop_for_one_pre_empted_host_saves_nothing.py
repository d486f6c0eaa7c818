#!/usr/bin/env python3
"""A script answers SIGTERM with `replica.stop()`, and only one of its two hosts is pre-empted.

That host saves nothing, since the other has the state. But the stop then ends the other too. The
control pre-empts both.
"""

import signal

from _support import CONTROL, HERE, Job, hosts, script, verdict, whole

script("""
import signal, sys, time
import torch
import driftsum.torch

driftsum.torch.init_process_group(replica_size=1)
model, signals = torch.nn.Linear(4, 4), []
signal.signal(signal.SIGTERM, lambda *_: signals.append(1))

def body(i):
    time.sleep(0.05)
    model(torch.ones(4)).sum().backward()

def on_commit(commit):
    print(f"committed {replica.iteration}")
    if signals:
        replica.stop()

replica = driftsum.torch.Replica(
    model, torch.optim.SGD(model.parameters(), lr=0.1), on_commit=on_commit
)
replica.run(100_000, body)
""")


def launch():
    settings = hosts(2) | {"checkpoints": HERE / "run1"}
    return [Job(f"--hostfile hosts --host-index {it} --restart-job", **settings) for it in (0, 1)]


(first := launch())[0].until("committed 40\n")
for host in first if CONTROL else first[1:]:
    host.process.send_signal(signal.SIGTERM)
codes, saved = [it.end() for it in first], whole(HERE / "run1", 1)
resumed = int(launch()[0].until(r"committed (\d+)\n")[0]) - 1
verdict(
    resumed < 40,
    f"SIGTERM came after 40 commits. The launchers exited with {codes} at {first[0].committed()}, "
    f"the folder held {saved}, and the next launch went on from {resumed}",
)
