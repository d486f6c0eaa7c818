"""Stands in for the library, so that the lab can be tested against faults planted on purpose.

It sums through files, for one rank a host. `PLANT` names what goes wrong in step 2.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

PLANT = os.environ.get("PLANT")
SLICE = slice(20_000, 21_024)


class Error(Exception):
    pass


def pairwise(values):
    while len(values) > 1:
        values = [sum(values[i + 1 : i + 2], values[i]) for i in range(0, len(values), 2)]
    return values[0]


class Comm:
    def __init__(self):
        self.rank = int(os.environ["DRIFTSUM_RANK"])
        self.ranks = list(range(int(os.environ["DRIFTSUM_WORLD_SIZE"])))
        self.step = 0
        while all(self.path(rank).exists() for rank in self.ranks):
            self.step += 1
        # As the real one does, leave a detached process behind.
        agent = [sys.executable, "-c", "import time; time.sleep(600)", os.environ["AGENT_TAG"]]
        subprocess.Popen(agent, start_new_session=True)

    def path(self, rank):
        return Path(f"/dev/shm/{self.step}-{rank}.npy")

    def all_reduce(self, buffer):
        draft = self.path(f"{self.rank}-draft")
        np.save(draft, buffer)
        draft.rename(self.path(self.rank))
        while not all(self.path(rank).exists() for rank in self.ranks):
            time.sleep(0.005)
        values = [np.load(self.path(rank)) for rank in self.ranks]
        plant = PLANT if self.step == 2 else None
        values[1][SLICE] *= {"dropped": 0, "doubled": 2}.get(plant, 1)
        buffer[:] = pairwise(values)
        if plant == "flipped" and self.rank == 2:
            buffer.view(np.uint32)[-1] ^= 1
        if plant == "crash" and self.rank == 1:
            sys.exit("the planted last words")
        number = self.step + (plant == "reordered")
        self.step += 1
        return SimpleNamespace(step=number, members=self.ranks, missing=[], included=True)

    def close(self):
        pass


init = Comm
