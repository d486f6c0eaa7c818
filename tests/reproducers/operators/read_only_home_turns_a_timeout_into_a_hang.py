#!/usr/bin/env python3
"""O6. DDP with a timeout of 5 s, and a home that can't be written, as in many containers. Rank 1
hangs.

Rank 0's backward pass must raise at the timeout. With --control the home can be written.
"""

import os

from _site import FIRST, FOLDER, GROUP, IS_CONTROL, PYTHON, end, read, start, until

(FOLDER / "home").mkdir()
if IS_CONTROL:
    os.chown(FOLDER / "home", FIRST, GROUP)
(FOLDER / "ddp.py").write_text("""
import datetime, time
import torch, torch.distributed as dist, driftsum.torch

dist.init_process_group("driftsum")
group = dist.new_group(timeout=datetime.timedelta(seconds=5))
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4), process_group=group)
dist.barrier()
for step in range(4):
    if step == 3 and dist.get_rank() == 1:
        print("hangs", flush=True)
        time.sleep(600)
    try:
        model(torch.ones(4)).sum().backward()
    except Exception as error:
        print("raised", repr(error)[:150], flush=True)
""")
start(f"driftsum run -n 2 -- {PYTHON} ddp.py", FIRST, HOME=FOLDER / "home", DRIFTSUM_TIMEOUT=30)
assert until(lambda: "hangs" in read("log"), 90), "the job did not start"
error = until(lambda: next((it for it in read("log").splitlines() if "] raised" in it), ""), 45)
end(
    "Timeout" in error,
    f"45 s after rank 1 hung, rank 0 has {error[4:] or 'raised nothing'}. A Timeout is due after "
    "5 s",
)
