#!/usr/bin/env python3
"""A scheduler sends SIGTERM to all processes, as Slurm does. The loader's workers die, the ranks
with them, and nothing is saved. P190.
"""

import signal

from _job import CONTROL, Job, verdict
from _replica import START

job = Job(
    START
    + """
data = torch.utils.data.TensorDataset(torch.randn(100_000, 8))
batches = driftsum.torch.Batches(
    torch.utils.data.DataLoader(data, batch_size=4, num_workers=int(sys.argv[1]))
)
def body(i):
    if "resume" in sys.argv: say("RESUMES AT", i)
    model(batches[i][0]).square().mean().backward()
    time.sleep(0.1)
replica = driftsum.torch.Replica(
    model, optimizer, on_commit=lambda _: say("COMMITTED", replica.iteration)
)
replica.run(10_000, body)
"""
)
job.env["DRIFTSUM_CHECKPOINTS"], workers = str(job.folder / "saved"), "0" if CONTROL else "2"
job.start(workers).until("COMMITTED 30")
job.signal(0, signal.SIGTERM)
codes, last = job.wait(60), max(map(int, job.find(r"COMMITTED (\d+)")))
first = int(job.start(workers, "resume").until(r"RESUMES AT (\d+)")[0])
verdict(
    first < last,
    f"{last} iterations had committed, the launcher ended with {codes}, and the job resumed at "
    f"{first}; due: {last}",
)
