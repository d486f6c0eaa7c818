#!/usr/bin/env python3
"""With one torchrun for each replica, `Replica` makes none of its checks for replacements.

The script copies its model as a loop ends, as a reference, and a replacement can't. That must be
refused, or a kill must leave an undisturbed run's weights. With --control, DRIFTSUM_REPLACEMENTS is
set to `on`, which is its default.
"""

import copy
import os
import signal
import sys
from pathlib import Path

import _torchruns
from _common import IS_CONTROL, IS_RANK, end, is_first_time

if IS_RANK:
    import torch

    import driftsum.torch

    comm = _torchruns.join()
    model, references = torch.nn.Linear(1, 1, bias=False), []
    torch.nn.init.zeros_(model.weight)

    def on_commit(_):
        if replica.iteration == 4:
            references.append(copy.deepcopy(model).requires_grad_(False))

    def body(i):
        if i == 8 and comm.rank == 1 and is_first_time("kill"):
            os.kill(os.getpid(), signal.SIGKILL)
        one = torch.ones(1)
        (-model(one) * (references[0](one) if references else 1)).backward()

    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    replica = driftsum.torch.Replica(model, optimizer, comm=comm, on_commit=on_commit)
    replica.run(4, body)
    replica.run(14, body)
    Path(f"weight.{comm.rank}").write_text(str(model.weight.item()))
    sys.exit()

codes, log = _torchruns.run([__file__, "--rank"], 2, tries=2, replacements="on" * IS_CONTROL)
if "was copied from the model" in log:
    end(True, "the script is refused")
assert codes == [0, 0], log[-3000:]
weight = float(Path("weight.0").read_text())
end(weight == 44, f"all exit with 0, and the weight is {weight}. An undisturbed run's is 44")
