"""Stand-ins for the library's own calls, such as `comm.all_reduce`, in the body of a `for` loop.

`Aborted` would take the script out of that loop for good, where `Replica.run` can drop it.
"""

import contextlib
import functools
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np

import driftsum
from driftsum.torch._backend.policy import Phase, Policy

if TYPE_CHECKING:
    from driftsum._native import Call


@contextlib.contextmanager
def with_stand_ins(
    comm: driftsum.Communicator, policy: Policy, phase: Phase = Phase.BODY
) -> Iterator[None]:
    """Another thread still gets the error, as does a later wait: their results may outlast it."""
    thread: int | None = threading.get_ident()

    def rescue(call: "Call", world_size: int, error: Exception) -> driftsum.Report | None:
        is_in_body = policy.phase is phase and thread == threading.get_ident()
        if not (is_in_body and isinstance(error, driftsum.Aborted | driftsum.AgentLost)):
            return None
        policy.disturbed = True
        result = _write(call, world_size)
        return driftsum.Report(0, [], included=False, world_size=world_size, result=result)

    comm._hooks.rescue = lambda *call: functools.partial(rescue, *call)
    try:
        yield
    finally:
        comm._hooks.rescue = thread = None


@contextlib.contextmanager
def left_out(comm: driftsum.Communicator, policy: Policy) -> Iterator[None]:
    """For a body that a rank runs while it is behind, and so outside any attempt."""

    def abort() -> NoReturn:
        raise driftsum.Aborted("this rank only replays the body")

    origin, comm._hooks.origin = comm._hooks.origin, abort
    try:
        with with_stand_ins(comm, policy, Phase.BEHIND):
            yield
    finally:
        comm._hooks.origin = origin


def _write(call: Any, world_size: int) -> Any:
    """An array that is its own output stays as it is. Gives the result of a call that borrows."""
    name, argument, *_, arrays = call
    if not arrays:
        return None
    out, array = arrays
    if out is not None:
        if out is not array:
            out[...] = np.zeros((), out.dtype)
        return None
    if name in ("all_reduce", "broadcast"):
        return array.copy()
    if isinstance(argument, tuple):
        # The elements from each rank, or the bytes of a type that is only carried.
        size = sum(argument[1]) // (1 if isinstance(call[2], str) else array.itemsize)
    else:
        sizes = {"all_gather": array.size * world_size, "reduce_scatter": array.size // world_size}
        size = sizes.get(name, array.size)
    return np.zeros(size, array.dtype)
