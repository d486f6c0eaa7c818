"""The barriers of the set-up for replacements, which can make no call before their first iteration.

The ranks of a spare start together, and its first may have to fetch data for the others. So a
host's first rank shows which barriers it has reached, by names of sockets, which end with it.
"""

import contextlib
import hashlib
import os
import socket
import time
from collections import Counter

import driftsum

_POLL_S = 0.05
_TRAINING = "training"


class Milestones:
    def __init__(self, comm: driftsum.Communicator) -> None:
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
        name, deadline = f"{purpose} {self._counts[purpose]}", time.monotonic() + self._timeout_s
        if self._is_first:
            return self._show(name)
        while self._is_replacement and not (self._is_shown(name) or self._is_shown(_TRAINING)):
            if time.monotonic() > deadline:
                raise driftsum.Timeout(
                    f"rank {self._first}, this host's first, has not come to {purpose} within "
                    "`timeout`, so its work may be half done",
                    ranks=[self._first],
                )
            time.sleep(_POLL_S)

    def begin_training(self) -> None:
        if self._is_first and self._job and not self._is_training:
            self._show(_TRAINING)
        self._is_training = True
        for name in set(self._shown) - {_TRAINING}:
            self._shown.pop(name).close()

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
