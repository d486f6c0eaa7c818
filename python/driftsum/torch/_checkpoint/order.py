"""Whether another run's save came before this rank's last commit.

If so, this rank's job has outlived that save, and may replace it, as after going back. If not, the
job may have formed again without this rank, which must then leave the save alone.

Runs' names have no order, and hosts' clocks differ. But a save that this process had seen in the
folder before it voted for that commit is earlier for sure. Of what it finds at its very first look,
it asks the file system for the age. That is likely right, but too little to delete anything by.
"""

import contextlib
import math
import secrets
import time

from driftsum.torch._checkpoint.folder import PUBLISHED, Found, opened


class Order:
    """What this process knows of one folder. Times are by `CLOCK_BOOTTIME`."""

    def __init__(self, folder: str, first_look: list[Found]) -> None:
        self._folder, self._at_first = folder, {it.name for it in first_look}
        self._seen_at: dict[str, float] = {}
        self._written_at: dict[str, float] = {}

    def note(self, saves: list[Found]) -> None:
        self._seen_at = {it.name: self._seen_at.get(it.name, _now()) for it in saves}

    def surely_precedes(self, name: str, voted_at: float) -> bool:
        return self._seen_at[name] < voted_at

    def precedes(self, name: str, voted_at: float) -> bool:
        if name in self._at_first and name not in self._written_at:
            age_s = self._age_s(name)
            self._written_at[name] = _now() - age_s
        return min(self._seen_at[name], self._written_at.get(name, math.inf)) < voted_at

    def _age_s(self, name: str) -> float:
        files, path = opened(self._folder)
        for sign in (f"{name}.ticket", f"{name}/{PUBLISHED}", name):
            with contextlib.suppress(OSError, NotImplementedError):
                then = files.modified(f"{path}/{sign}")
                files.pipe_file(new := f"{path}/.look-{secrets.token_hex(8)}", b"")
                try:
                    # Some file systems take each writer's word for the time.
                    return float(abs((files.modified(new) - then).total_seconds()))
                finally:
                    files.rm_file(new)
        return math.inf


_orders: dict[str, Order] = {}


def of(folder: str, saves: list[Found]) -> Order:
    """Takes note of a listing."""
    order = _orders.setdefault(folder, Order(folder, saves))
    order.note(saves)
    return order


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
