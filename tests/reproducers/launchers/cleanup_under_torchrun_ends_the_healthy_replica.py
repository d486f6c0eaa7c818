#!/usr/bin/env python3
"""With one torchrun for each replica, one rank raises once, and closes in a `finally`.

The healthy replica must wait for its replacement. It dies instead, and the job trains again from 0.
With --control the script has no `finally`.
"""

import os
import sys
from pathlib import Path

import _torchruns
from _common import IS_CONTROL, IS_RANK, end, is_first_time

if IS_RANK:
    import torch

    import driftsum.torch

    comm = _torchruns.join()
    model = torch.nn.Linear(1, 1)

    def on_commit(commit):
        with open(f"commits.{comm.rank}", "a") as file:
            print(commit.iteration, file=file)

    def body(i):
        if i == 5 and comm.rank == 1 and is_first_time("error"):
            raise OSError(5, os.strerror(5))
        model(torch.ones(1)).backward()

    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    try:
        driftsum.torch.Replica(model, optimizer, comm=comm, on_commit=on_commit).run(8, body)
    finally:
        if not IS_CONTROL:
            comm.close()
    sys.exit()

codes, log = _torchruns.run([__file__, "--rank", *sys.argv[1:]], 2, checkpoints="checkpoints")
assert codes == [0, 0], log[-3000:]
commits = list(map(int, Path("commits.0").read_text().split()))
end(commits == list(range(8)), f"the healthy replica committed iterations {commits}")
