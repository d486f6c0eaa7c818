"""Finds a test's own numbers in a process that it has started, and changes a bit of one."""

import contextlib
import os
from pathlib import Path

import numpy as np

# Any sum of these is exact, and differs from every other.
VALUES = [1234.5625, 2469.25, 4939.125, 9879.75]

RUN = 256


def places(pid, value, shared=None, in_arrays=True):
    """Addresses in the middle of runs of `value`, in the memory that a process can write to.

    For an agent that includes its ranks' shared arrays, unless `in_arrays` is false.
    """
    run, found = np.full(RUN, value, np.float32).tobytes(), []
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, mode = line.split()[:2]
            if not mode.startswith("rw") or shared not in (None, mode.endswith("s")):
                continue
            if "driftsum-array" in line and not in_arrays:
                continue
            start, end = (int(it, 16) for it in addresses.split("-"))
            # Results lie at the start of their segments, and reading the rest would allocate it.
            for chunk in range(start, min(end, start + (32 << 20)), 1 << 16):
                with contextlib.suppress(OSError):
                    at = os.pread(memory.fileno(), min(1 << 16, end - chunk), chunk).find(run)
                    found += [chunk + at + len(run) // 2] if at >= 0 else []
    return found


def flip(pid, addresses):
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for address in addresses:
            [byte] = os.pread(memory.fileno(), 1, address)
            os.pwrite(memory.fileno(), bytes([byte ^ 1]), address)
