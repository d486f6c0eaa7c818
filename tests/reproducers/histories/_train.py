"""An ordinary transactional program. Its state is a digest of all that it has committed, and it
notes each commit in a file.
"""

import json
import os
import sys
import time
import zlib

import numpy as np

import driftsum

folder = sys.argv[1]
plan = dict(
    iterations=10**9, step_seconds=0.1, evaluates_at=None, busy_seconds=0, init={}
) | json.loads(sys.argv[2])
state, total = {"count": 0, "digest": 0}, np.zeros(1, np.int64)
notes = open(f"{folder}/commits.{os.getpid()}", "a", buffering=1)  # noqa: SIM115


def update():
    state.update(count=state["count"] + 1, digest=zlib.crc32(total.tobytes(), state["digest"]))


with driftsum.init(**plan["init"]) as comm:
    comm.share_state(lambda: state, state.update)
    while comm.committed < plan["iterations"]:
        if os.path.exists(f"{folder}/hang.{comm.rank}"):  # As in a data loader that never answers.
            os.remove(f"{folder}/hang.{comm.rank}")
            time.sleep(600)
        with comm.iteration(update) as it:
            time.sleep(plan["step_seconds"])
            before, total[:] = state["digest"], zlib.crc32(f"{it.number} {comm.rank}".encode())
            comm.all_reduce(total)
        if it.committed:
            note = dict(
                at=time.time(),
                rank=comm.rank,
                number=it.number,
                members=list(it.members),
                before=before,
                **state,
            )
            print(
                json.dumps(
                    note | dict(host=int(os.environ["MACHINE"].rpartition("/")[2]), pid=os.getpid())
                ),
                file=notes,
            )
            if comm.committed == plan["evaluates_at"]:
                time.sleep(plan["busy_seconds"])
                comm.all_reduce(np.ones(1))
    time.sleep(plan["busy_seconds"])  # Each rank writes its part of the model.
    open(f"{folder}/model.{comm.rank}", "w").close()
