"""Saves the job's state if an `OSError` ends every rank's body, as when the data's disk is away.

Any other error may be a guard's, which has refused that very state. And a rank that fails alone
leaves holders behind, which save if they have to wait.
"""

import contextlib

import numpy as np
from torch import Tensor, nn

import driftsum
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._state.carried import has_values


class Outage:
    def __init__(self, attempts: Attempts, model: nn.Module) -> None:
        self._attempts, self._model = attempts, model
        self._marks: list[tuple[Tensor, tuple[int, int]]] = []
        self._is_everywhere, self._saved_at = False, 0

    def note_body(self) -> None:
        """No undo puts back weights that the body has swapped for a while."""
        self._marks = [(it, _mark(it)) for it in self._model.parameters()]
        self._is_everywhere = False

    def vote(self, error: BaseException) -> None:
        """In an attempt whose body all ranks have left."""
        # A script that tries its loop again and again saves only once.
        is_new = self._attempts.updates.value not in (0, self._saved_at)
        is_whole = all(_mark(it) == mark for it, mark in self._marks)
        flag = np.array([isinstance(error, OSError) and is_new and is_whole], np.uint8)
        try:
            self._attempts.position.leavers.all_reduce(flag, op="min")
        except driftsum.Error as failure:
            raise driftsum.Aborted(repr(error)) from failure
        self._is_everywhere = bool(flag[0])

    def save(self) -> None:
        """Once the body is undone."""
        attempts, attempt = self._attempts, self._attempts.current
        if self._is_everywhere and attempt and attempt.committed:
            self._saved_at = attempts.updates.value
            attempts.sharded.reset()
            attempts.comm._native.save_now()
            # The first exit may have the launchers end all ranks.
            with contextlib.suppress(driftsum.Error):
                attempts.comm.group(attempt.members, name="replica's last writers").barrier()


def _mark(weight: Tensor) -> tuple[int, int]:
    address = weight.data_ptr() if has_values(weight.data) else 0
    return 0 if weight.is_inference() else weight._version, address
