"""Runs the commonest operation with no `Task`: a blocking one, while nothing else is under way.

Ordering it among others, and telling others of its end, would take longer than a small call does.
If it does anything but make one call and succeed, a `Task` takes over. That is given the outcomes
so far, and so comes to the very state that it would have reached by itself.
"""

from driftsum import Report, _native
from driftsum._hooks import NO_CALLBACK
from driftsum.torch._backend import origins
from driftsum.torch._backend.channel import Call, Operation
from driftsum.torch._backend.line import Line
from driftsum.torch._backend.task import Task


def run(line: Line, stand_in: Task, operation: Operation, timeout_s: float) -> list[object] | None:
    """Gives None on success, and otherwise the `past` of a `Task`."""
    past: list[object] = []
    origin, thread = NO_CALLBACK if line.of_messages else origins.origin(), line.ledger.thread
    if origin[0] or thread.is_busy:
        return past
    try:
        try:
            thread.is_busy = True
            if not line.take_turn_if_idle(stand_in):
                return past
            past.append(calls := next(operation))
        finally:
            thread.is_busy = False
            line.pass_turn(stand_in)
        if len(calls) == 1 and calls[0].is_last:
            past.append(fields := _block(calls[0], origin, timeout_s))
            past.append(operation.send([Report(*fields)]))
    except BaseException as error:
        if type(error) is StopIteration and error.value is not True:
            line.started += 1
            return None
        if not (past or isinstance(error, Exception)):
            raise
        past.append(error)
    return past


def _block(call: Call, origin: "_native.Origin", timeout_s: float) -> "_native.Fields":
    return call.group.call(call.arguments, origin, timeout_s)
