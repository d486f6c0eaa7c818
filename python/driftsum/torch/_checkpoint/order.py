"""Whether another run's save came before this rank's last commit.

If so, this rank's job has outlived that save, and may replace it, as after going back. If not, the
job may have formed again without this rank, which must then leave the save alone.

Runs' names have no order, and clocks may be set back. But a save that this process had seen in the
folder before it voted for that commit is earlier for sure. Only what it finds at its very first
look needs the clock: such a save is in doubt if it claims a time as near to now as that vote is.
"""

import math
import time

from driftsum.torch._checkpoint.folder import Found

# For each folder, when this process first saw each of its saves, by `CLOCK_BOOTTIME`.
_seen_at: dict[str, dict[str, float]] = {}


def earlier_than(voted_at: float, folder: str, saves: list[Found]) -> set[str]:
    """Takes note of a listing. Gives the names of its saves that came before the vote."""
    now = time.clock_gettime(time.CLOCK_BOOTTIME)
    if (known := _seen_at.get(folder)) is None:
        known = {it.name: -math.inf for it in saves if abs(time.time() - it.began) > now - voted_at}
    _seen_at[folder] = seen = {it.name: known.get(it.name, now) for it in saves}
    return {name for name, at in seen.items() if at < voted_at}
