#!/usr/bin/env python3
"""Each rank gathers a column of each batch into a new tensor, with `async_op=True`, and calls again
with the same column if the wait times out. The library sees a packed copy, and the backend compares
only outputs, so the repeat takes the next step. The peer gets the wrong batch's column, with no
error. --control: the column is contiguous, and the repeat is refused.
"""

import os
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab")
    need(all("rows" in it for it in said) and said[0].get("retried"), said)
    rows, due = [it["rows"] for it in said], [[batch] * 4 for batch in range(3)]
    verdict(any(it != due[: len(it)] for it in rows), f"the ranks got {rows}, of {due}")

from datetime import timedelta

import torch
import torch.distributed as dist

import driftsum.torch


def gathered(column):
    dist.all_gather_into_tensor(out := column.new_empty(4), column, async_op=True).wait()
    return out.tolist()


comm, rows = driftsum.torch.init_process_group(), []
try:
    for batch in range(3):
        while (comm.rank, batch) == (1, 1) and not os.path.exists("timed-out"):
            time.sleep(0.05)
        dist.group.WORLD.set_timeout(timedelta(seconds=1 if (comm.rank, batch) == (0, 1) else 15))
        column = torch.full((2, 1 if CONTROL else 2), batch)[:, 0]
        try:
            rows.append(gathered(column))
        except driftsum.Timeout:
            say(retried=True)
            open("timed-out", "w").close()
            rows.append(gathered(column))
except driftsum.Error as error:
    say(error=repr(error))
say(rows=rows)
comm.close()
