"""`Replica.record`: code between two loops whose result a replacement needs, but can't compute."""

import io
import json
import logging
import math
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_map_only

import driftsum
from driftsum.torch._backend.policy import Phase
from driftsum.torch._replica.attempts import IDLE_S
from driftsum.torch._replica.going_back import KeptWeights
from driftsum.torch._replica.position import RECORD
from driftsum.torch._replica.seeding import RECORDS
from driftsum.torch._replica.training import Training
from driftsum.torch._state.carried import unpickle
from driftsum.torch._state.digest import spread
from driftsum.torch._state.undo import Undo

# The job keeps every result for good, and each heal carries all of them.
_MOST_BYTES = 1 << 20
# The first character of a result says what it is.
_VALUE, _UNFIT, _INCOMPLETE = "=", "!", "?"


class Recording:
    """One call. The function runs in an attempt, whose commit adds the result to the history.

    So after a fault either all ranks have the result, or all run the function again. If it needs a
    replica that is out, as a gather does, they first wait for that.
    """

    def __init__(self, training: Training, function: Callable[[], Any]) -> None:
        self._attempts, self._seeding, self._function = (
            training.attempts,
            training.seeding,
            function,
        )
        self._training = training
        # Set once the function is known to need all replicas.
        self._deadline: float | None = None

    def result(self) -> Any:
        attempts = self._attempts
        with attempts.loop(RECORD, body=self._function), self._seeding.loop():
            while attempts.go_on():
                self._attempt()
                if attempts.has_committed:
                    self._training.initial.raise_if_lost()
                elif attempts.put_weights_back:
                    attempts.put_weights_back()
                attempts.conclude()
        result = attempts.position.history.results[attempts.position.here]
        kind, rest = result[:1], result[1:]
        if kind == _UNFIT:
            raise driftsum.InvalidArgument(
                f"record() keeps at most {_MOST_BYTES} bytes of plain tensors, NumPy arrays, "
                f"numbers and strings, in dicts, lists and tuples. The function's result {rest}"
            )
        if kind == _INCOMPLETE:
            raise driftsum.Incomplete(
                f"the recorded function needs all replicas, and ranks {rest} have stayed out for "
                "`timeout`. Catch driftsum.Incomplete in that function to go on at once",
                ranks=json.loads(rest),
            )
        return unpickle(rest.encode("latin-1")) if result else None

    def _attempt(self) -> None:
        attempts = self._attempts
        with attempts.enter() as attempt:
            is_late = time.monotonic() > (self._deadline or math.inf)
            bounds = attempts.join(needs_all=self._deadline is not None, is_late=is_late)
            # A checkpoint from between two loops has the last one open, with its result.
            if attempts.position.here in attempts.position.history.results:
                attempts.at_commit(attempts.end_loop)
                return
            if bounds["needs_all"][1] and attempt.missing:
                self._need_all()
                if bounds["is_late"][1]:
                    self._keep(_INCOMPLETE + json.dumps(attempt.missing))
                time.sleep(IDLE_S)
                return
            if attempts.updates.value == 0 and self._training.initial.are_awaited():
                time.sleep(IDLE_S)
                return
            attempts.undo = undo = self._training.begin()
            self._seeding.seed(RECORDS, attempts.updates.value)
            result = _first_of_all(attempts.position.world, _as_text(self._call(undo)))
            attempts.at_commit(attempts.keep_body)
            self._keep(result)
            attempts.at_commit(self._seeding.keep_broadcast_seed)

    def _call(self, undo: Undo) -> Any:
        attempts, policy = self._attempts, self._attempts.policy
        policy.phase, policy.is_recording = Phase.BODY, True
        try:
            self._training.body.spread_initial_weights(undo)
            (weights := KeptWeights(attempts, self._training.model.parameters)).keep()
            attempts.put_weights_back = weights.restore
            with undo.watching():
                value = self._function()
            self._training.fence()
        except Exception as error:
            if isinstance(error, driftsum.Incomplete) and policy.absent.intersection(error.ranks):
                self._need_all()
            elif not (attempts.is_aborted or attempts.blames_library(error)):
                raise
            attempts.drop(error)
            # Ranks in other groups may have got no error, and be in later calls.
            raise driftsum.Aborted(repr(error)) from error
        finally:
            policy.phase, policy.is_recording = Phase.BARE, False
        return value

    def _need_all(self) -> None:
        comm = self._attempts.comm
        if self._deadline is None:
            self._deadline = time.monotonic() + comm._native.timeout_s()
            if comm.rank == self._attempts.present[0] * (comm.replica_size or 1):
                logging.getLogger("driftsum").warning(
                    "record() waits for ranks %s, since its function needs all replicas",
                    sorted(self._attempts.policy.absent),
                )

    def _keep(self, result: str) -> None:
        position = self._attempts.position
        self._attempts.at_commit(
            lambda: position.history.results.update({tuple(position.here): result})
        )
        self._attempts.at_commit(self._attempts.end_loop)


def _as_text(value: Any) -> str:
    """It is empty for None."""
    if value is None:
        return ""
    try:
        torch.save(tree_map_only(torch.Tensor, _plain_copy, value), file := io.BytesIO())
        if len(data := file.getvalue()) > _MOST_BYTES:
            return f"{_UNFIT}has {len(data)} bytes"
        unpickle(data)
    except Exception as error:
        return f"{_UNFIT}is of another kind: {error!r}"
    return _VALUE + data.decode("latin-1")


def _plain_copy(tensor: torch.Tensor) -> torch.Tensor:
    if type(tensor.data) is not torch.Tensor:
        raise TypeError(f"it has a {type(tensor).__name__}")
    return tensor.detach().to("cpu", copy=True)


def _first_of_all(world: driftsum.Group, own: str) -> str:
    world.all_reduce(first := np.array([world.rank if own else world.world_size]), op="min")
    return spread(world, own, int(first[0])) if first[0] < world.world_size else ""
