"""Waits once more for a late outcome, as soon as the program's loop has handled the `Timeout`.

A loop that counts by its own state would otherwise test a stale count, and begin a pass too many.
No code of ours runs between its handler and its test, so this traces the loop's frame until it
leaves the statement that holds the block. In any doubt it does nothing, and the next block waits.

A checkpoint after every block needs the same. Its read of `comm.committed` passes for the loop's
test, and would apply the update just after the state has been copied. So that wait comes first.
"""

import ast
import sys
from collections.abc import Iterator
from types import FrameType
from typing import TYPE_CHECKING, Any

from driftsum._errors import Error
from driftsum._inputs import Inputs
from driftsum._loop_test import Loop, LoopTest
from driftsum._source import is_as_in_its_file, parse

if TYPE_CHECKING:
    from driftsum._iteration import Iteration

# A frame is traced only while its thread has a trace function, which is called for each new frame.
# This one gives None, for "don't trace it", and runs no Python: `getattr(frame, "call", None)`.
_TRACE_NO_OTHERS: Any = getattr
# Code that may read a file has one of these as a word in a name.
_READS_A_FILE = {"open", "read", "load", "file", "loadtxt", "genfromtxt", "fromfile", "memmap"}
_KEEPERS = ast.Assign, ast.AnnAssign, ast.NamedExpr, ast.Return


def catch_up_after_the_statement(
    late: "Iteration", test: LoopTest, inputs: Inputs, *, is_again: bool = False
) -> None:
    """Called as leaving `late` fails, and again as a block raises the error of a later wait.

    A debugger or a coverage tool keeps its trace function.
    """
    if not test.place or sys.gettrace() not in (None, _TRACE_NO_OTHERS):
        return
    # Ctrl-C, or another signal's exception, asks for an end to waiting.
    if not isinstance(sys.exc_info()[1], Error):
        return
    # A changed file shows only once `update` has run. Then only a block can fetch a right state.
    if inputs.has_a_name_with(_READS_A_FILE):
        return
    frame, loop = test.place
    own = [it for it in loop.body if _holds(it, frame)]
    if not own:
        return
    comm, later = late._comm, test.lines_after(own[-1])
    is_asked_for = any(later & comm._callers.get(line, set()) for line in comm._loop_test)
    if not (is_asked_for or (not is_again and test.reads(inputs))):
        return
    if not is_as_in_its_file(frame.f_code) or _is_in_a_context(frame, own[-1]):
        return
    if not any(_may_keep_a_copy(*it, inputs) for it in _callers(frame, own[-1])):
        frame.f_trace = _Tracer(late, test, loop, own[-1], is_asked_for)
        sys.settrace(_TRACE_NO_OTHERS)


class _Tracer:
    def __init__(
        self, late: "Iteration", test: LoopTest, loop: Loop, statement: ast.stmt, is_asked_for: bool
    ) -> None:
        """`is_asked_for` says that a later line would make this wait, by reading `committed`."""
        self._is_asked_for = is_asked_for
        self._late, self._test, self._statement = late, test, statement
        self._lines = range(loop.lineno, (loop.body[-1].end_lineno or 0) + 1)
        self._has_waited = False

    def __call__(self, frame: FrameType, event: str, _: object) -> "_Tracer | None":
        try:
            self._follow(frame, event)
        finally:
            # Before 3.13, Python now writes its copy of the frame's variables back. That would undo
            # a `nonlocal` assignment in `update`, unless the copy is made afresh.
            _ = frame.f_locals
        return self if frame.f_trace else None

    def _follow(self, frame: FrameType, event: str) -> None:
        comm = self._late._comm
        has_left = event == "return" or (event == "line" and frame.f_lineno not in self._lines)
        is_due = event == "line" and not has_left and not _holds(self._statement, frame)
        if is_due and not self._has_waited:
            self._has_waited = True
            # From Python 3.12, `torch.compile` does nothing inside a trace function, so `update`
            # could give other bits than on the other ranks.
            sys.call_tracing(self._wait, ())
        interrupt = None if isinstance(comm._postponed, Error) else comm._postponed
        if has_left or (self._has_waited and not interrupt):
            frame.f_trace = None
            if sys.gettrace() is _TRACE_NO_OTHERS:
                sys.settrace(None)
        if has_left and self._has_waited and interrupt:
            # There may be no next block to raise it.
            comm._postponed = None
            raise interrupt

    def _wait(self) -> None:
        late, comm = self._late, self._late._comm
        if comm._undecided is not late or comm._postponed or not late._snapshot:
            return
        try:
            # The loop may undo its change before the next block, which can also load a state.
            if not self._test.ends_anyway() and not late._snapshot.inputs.first_change():
                late._settle()
        except KeyboardInterrupt as error:
            comm._postponed = error
        if (
            comm._undecided is late
            and isinstance(comm._postponed, Error)
            and not self._is_asked_for
        ):
            # The program has not asked for this wait, so its next block still gets one of its own.
            comm._postponed = None
        failure = comm._postponed
        if comm._undecided is not late and failure and not isinstance(failure, Error):
            # After half an `update`, no line may go on to save the state.
            comm._postponed = None
            raise failure


def _callers(loop_frame: FrameType, statement: ast.stmt) -> Iterator[tuple[FrameType, ast.AST]]:
    """The program's frames from the block out to the loop, each with what it runs before the wait.

    They have their source, or `_is_in_a_context` would have said so.
    """
    frame = sys._getframe()
    while (frame := frame.f_back or loop_frame) is not loop_frame:
        if frame.f_globals.get("__package__") != "driftsum":
            nodes = ast.walk(parse(frame.f_code) or statement)
            around = [it for it in nodes if isinstance(it, ast.FunctionDef) and _holds(it, frame)]
            yield from ((frame, it) for it in around[-1:])
    yield loop_frame, statement


def _may_keep_a_copy(frame: FrameType, code: ast.AST, inputs: Inputs) -> bool:
    """Of the state, after the block. The loop's next line may save it, with a count one too high.

    That is a value that names an input of `update`. In a handler it is also any call or attribute.
    """
    handlers = (it for it in ast.walk(code) if isinstance(it, ast.ExceptHandler))
    kept = (it for each in handlers for it in _kept_after(frame.f_lineno, each))
    if any(isinstance(it, ast.Call | ast.Attribute) for it in kept):
        return True
    scope = {**frame.f_globals, **frame.f_locals}
    names = {it.id for it in _kept_after(frame.f_lineno, code) if isinstance(it, ast.Name)}
    return any(inputs.includes(name, scope[name]) for name in names & scope.keys())


def _kept_after(line: int, code: ast.AST) -> Iterator[ast.AST]:
    """All parts of the values that `code` assigns or returns below the statement on `line`."""
    withs = (it for it in ast.walk(code) if isinstance(it, ast.With))
    end = min((it.end_lineno or 0 for it in withs if it.lineno == line), default=line)
    for it in ast.walk(code):
        if isinstance(it, _KEEPERS) and it.value and it.lineno > end:
            yield from ast.walk(it.value)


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
