"""The barriers of the set-up for replacements, which can make no call before their first iteration.

The ranks of a spare start together, and its first may have to fetch data for the others. So a
host's first rank shows which barriers it has reached, by names of sockets, which end with it.

It shows its count rounded down to each power of two, and the others look for theirs rounded up.
The two have a number in common just if it has come as far, and a few sockets serve any count.
"""

import contextlib
import hashlib
import os
import socket
import time
import weakref
from collections import Counter

import driftsum

_POLL_S, _CHECK_S = 0.05, 2
_TRAINING = "training"


class Milestones:
    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm = weakref.proxy(comm)
        self._first = next((it[0] for it in comm.layout if comm.rank in it), comm.rank)
        self._is_first, self._timeout_s = self._first == comm.rank, comm._native.timeout_s()
        self._is_replacement = comm._joined_late and not comm._native.has_resumed()
        # Without a name, two jobs on one host could not be told apart.
        self._job = os.environ.get("DRIFTSUM_JOB")
        self._counts = Counter[str]()
        self._shown: dict[str, socket.socket] = {}
        self._is_training = False

    def reach(self, purpose: str) -> None:
        if self._is_training or not self._job:
            return
        self._counts[purpose] += 1
        count, deadline = self._counts[purpose], time.monotonic() + self._timeout_s
        if self._is_first:
            self._show(f"{purpose} {count}")
            for it in _rounded_down(count - 1) - _rounded_down(count):
                self._shown.pop(f"{purpose} {it}").close()
            return
        # In rising order, since a name is given up only for a later one.
        names = [f"{purpose} {-it}" for it in sorted(_rounded_down(-count), reverse=True)]
        checked_at = time.monotonic()
        while self._is_replacement and not any(map(self._is_shown, [*names, _TRAINING])):
            if time.monotonic() > deadline:
                raise driftsum.Timeout(
                    f"rank {self._first}, this host's first, has not come to {purpose} within "
                    "`timeout`, so its work may be half done",
                    ranks=[self._first],
                )
            if time.monotonic() > checked_at + _CHECK_S:
                self._check_job()
                checked_at = time.monotonic()
            time.sleep(_POLL_S)

    def begin_training(self) -> None:
        if self._is_first and self._job and not self._is_training:
            self._show(_TRAINING)
        self._is_training = True
        for name in set(self._shown) - {_TRAINING}:
            self._shown.pop(name).close()

    def _check_job(self) -> None:
        """Raises if it has ended. Any call of a replacement's fails, and the error says why."""
        try:
            self._comm.group([self._comm.rank], name="set-up").barrier()
        except (driftsum.Closed, driftsum.StateLost, driftsum.TooManyAborts):
            raise
        except driftsum.Error:
            pass

    def _show(self, name: str) -> None:
        self._shown[name] = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        # A worker of this rank's last process may still have the name.
        with contextlib.suppress(OSError):
            self._shown[name].bind(self._address(name))

    def _is_shown(self, name: str) -> bool:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            return probe.connect_ex(self._address(name)) == 0

    def _address(self, name: str) -> str:
        key = repr((os.getuid(), self._job, self._first, name))
        return f"\0driftsum-set-up-{hashlib.sha256(key.encode()).hexdigest()}"


def _rounded_down(count: int) -> set[int]:
    return {count >> bits << bits for bits in range(32)}
