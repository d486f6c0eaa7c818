"""What following gains and costs under `Replica`, with 100 MB of gradients and Adam.

    driftsum run -n 8 --restart -- python followers-hooks.py {healthy,late,killed} {follow,heal}

A body takes 3 s. With `late`, another rank is 6 s late in every fourth iteration.
"""

import os
import signal
import sys
import time

import torch

import driftsum.torch

fault, way = sys.argv[1:]
torch.set_num_threads(1)
comm = driftsum.torch.init_process_group(replica_size=1, max_missing=3)
model = torch.nn.ParameterList(torch.zeros(1 << 20) for _ in range(24))
optimizer = torch.optim.Adam(model.parameters(), fused=True)
commits = []


def body(i):
    is_late = fault == "late" and i >= 5 and i % 4 == 1 and comm.rank == 1 + i // 4
    if (fault, i, comm.rank) == ("killed", 5, 1) and not comm.joined_late:
        os.kill(os.getpid(), signal.SIGKILL)
    time.sleep(3 + 6 * is_late)
    sum(it.sum() for it in model).backward()


def on_commit(commit):
    commits.append((time.monotonic(), len(commit.replicas)))


replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit, follow=way == "follow")
replica.run(17, body)
replica.wait_for_all(60)
if comm.rank == 0:
    times, present = zip(*commits[4:], strict=True)
    gaps = (f"{b - a:.1f}({n})" for a, b, n in zip(times, times[1:], present[1:], strict=False))
    print(f"{fault} {way}: {sum(present[1:]) / (times[-1] - times[0]):.2f} batches/s;", *gaps)
