"""`Replica.record`: code between two loops whose result a replacement needs, but can't compute."""

import functools
import io
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_map_only

import driftsum
from driftsum.torch._backend.policy import Phase
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.position import RECORD
from driftsum.torch._replica.seeding import RECORDS, Seeding
from driftsum.torch._state.carried import unpickle
from driftsum.torch._state.digest import spread
from driftsum.torch._state.undo import Undo

# The job keeps every result for good, and each heal carries all of them.
_MOST_BYTES = 1 << 20
_VALUE, _ERROR = "=", "!"


def record(
    attempts: Attempts,
    seeding: Seeding,
    begin: Callable[[], Undo],
    fence: Callable[[], None],
    function: Callable[[], Any],
) -> Any:
    """The function runs in an attempt, as a body does, whose commit adds the result to the history.

    So after a fault either all ranks have the result, or all run the function again.
    """
    position, policy = attempts.position, attempts.policy

    def keep(result: str) -> None:
        position.history.results[tuple(position.here)] = result
        attempts.end_loop()

    with attempts.loop(RECORD, body=function), seeding.loop():
        while attempts.go_on():
            undo = None
            try:
                with attempts.enter():
                    attempts.join()
                    undo = begin()
                    seeding.seed(RECORDS, attempts.updates.value)
                    # No gradient depends on a sum here.
                    policy.phase, policy.on_counted = Phase.BODY, lambda name, tensors: None
                    own = _result_of(function, attempts)
                    fence()
                    policy.phase = Phase.BARE
                    attempts.at_commit(functools.partial(keep, _first_of_all(position.world, own)))
                    attempts.at_commit(seeding.keep_broadcast_seed)
            finally:
                if undo and not attempts.has_committed:
                    undo.restore()
            attempts.conclude()
    result = position.history.results[position.here]
    if result.startswith(_ERROR):
        raise driftsum.InvalidArgument(
            f"record() keeps at most {_MOST_BYTES} bytes of plain tensors, NumPy arrays, numbers "
            f"and strings, in dicts, lists and tuples. The function's result {result[1:]}"
        )
    return unpickle(result[1:].encode("latin-1")) if result else None


def _result_of(function: Callable[[], Any], attempts: Attempts) -> str:
    """As text, which is empty for None."""
    try:
        value = function()
    except Exception as error:
        if not attempts.is_aborted:
            raise
        attempts.drop(error)
        return ""
    if value is None:
        return ""
    try:
        torch.save(tree_map_only(torch.Tensor, _plain_copy, value), file := io.BytesIO())
        if len(data := file.getvalue()) > _MOST_BYTES:
            return f"{_ERROR}has {len(data)} bytes"
        unpickle(data)
    except Exception as error:
        return f"{_ERROR}is of another kind: {error!r}"
    return _VALUE + data.decode("latin-1")


def _plain_copy(tensor: torch.Tensor) -> torch.Tensor:
    if type(tensor.data) is not torch.Tensor:
        raise TypeError(f"it has a {type(tensor).__name__}")
    return tensor.detach().to("cpu", copy=True)


def _first_of_all(world: driftsum.Group, own: str) -> str:
    world.all_reduce(first := np.array([world.rank if own else world.world_size]), op="min")
    return spread(world, own, int(first[0])) if first[0] < world.world_size else ""
