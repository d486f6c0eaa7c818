"""Waits once more for a late outcome, as soon as the program's loop has handled the `Timeout`.

A loop that counts by its own state would otherwise test a stale count, and begin a pass too many.
No code of ours runs between its handler and its test, so this traces the loop's frame until it
leaves the statement that holds the block. In any doubt it does nothing, and the next block waits.
"""

import ast
import sys
from types import FrameType
from typing import TYPE_CHECKING, Any

from driftsum._errors import Timeout
from driftsum._inputs import Inputs
from driftsum._loop_test import Loop, LoopTest
from driftsum._source import is_as_in_its_file, parse

if TYPE_CHECKING:
    from driftsum._iteration import Iteration

# A frame is traced only while its thread has a trace function, which is called for each new frame.
# This one gives None, for "don't trace it", and runs no Python: `getattr(frame, "call", None)`.
_TRACE_NO_OTHERS: Any = getattr


def catch_up_after_the_statement(late: "Iteration", test: LoopTest, inputs: Inputs) -> None:
    """Called as leaving `late` fails. A debugger or a coverage tool keeps its trace function."""
    if not test.place or sys.gettrace() not in (None, _TRACE_NO_OTHERS) or not test.reads(inputs):
        return
    frame, loop = test.place
    own = [it for it in loop.body if _holds(it, frame)]
    if own and is_as_in_its_file(frame.f_code) and not _is_in_a_context(frame, own[-1]):
        frame.f_trace = _Tracer(late, test, loop, own[-1])
        sys.settrace(_TRACE_NO_OTHERS)


class _Tracer:
    def __init__(self, late: "Iteration", test: LoopTest, loop: Loop, statement: ast.stmt) -> None:
        self._late, self._test, self._statement = late, test, statement
        self._lines = range(loop.lineno, (loop.body[-1].end_lineno or 0) + 1)
        self._has_waited = False

    def __call__(self, frame: FrameType, event: str, _: object) -> "_Tracer | None":
        comm = self._late._comm
        has_left = event == "return" or (event == "line" and frame.f_lineno not in self._lines)
        is_due = event == "line" and not has_left and not _holds(self._statement, frame)
        if is_due and not self._has_waited:
            self._has_waited = True
            self._wait()
        if has_left or (self._has_waited and not comm._postponed):
            frame.f_trace = None
            if sys.gettrace() is _TRACE_NO_OTHERS:
                sys.settrace(None)
        if has_left and self._has_waited and (error := comm._postponed):
            # There may be no next block to raise it.
            comm._postponed = None
            raise error
        # Before 3.13, Python now writes its copy of the frame's variables back. That would undo a
        # `nonlocal` assignment in `update`, unless the copy is made afresh.
        _ = frame.f_locals
        return self if frame.f_trace else None

    def _wait(self) -> None:
        comm = self._late._comm
        try:
            if comm._undecided is self._late and not self._test.ends_anyway():
                self._late._settle()
        except KeyboardInterrupt as error:
            comm._postponed = error
        # The program has not asked for this wait, so its next block still gets one of its own.
        if comm._undecided is self._late and isinstance(comm._postponed, Timeout):
            comm._postponed = None


def _is_in_a_context(loop_frame: FrameType, statement: ast.stmt) -> bool:
    """Whether the loop enters anything around its block, such as a lock or `torch.no_grad()`.

    The `update` may need that, and has it again only in the next block.
    """
    frame, entered = sys._getframe(), 0
    while frame is not loop_frame and frame.f_back:
        frame = frame.f_back
        if frame.f_globals.get("__package__") == "driftsum":
            continue
        tree = statement if frame is loop_frame else parse(frame.f_code)
        if tree is None:
            return True
        for it in ast.walk(tree):
            if isinstance(it, ast.With | ast.AsyncWith) and _holds(it, frame):
                names = (ast.unparse(item).removeprefix("contextlib.") for item in it.items)
                entered += sum(not name.startswith("suppress(") for name in names)
            elif isinstance(it, ast.Try) and it.finalbody and _holds(it, frame):
                entered += 1
    # The block itself is one.
    return entered != 1


def _holds(statement: ast.stmt, frame: FrameType) -> bool:
    return statement.lineno <= (frame.f_lineno or 0) <= (statement.end_lineno or 0)
