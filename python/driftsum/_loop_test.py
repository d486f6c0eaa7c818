"""Tells whether a late `update` has changed what the program's loop has just tested.

`while model.steps < 100` is tested before the next block applies the update that is still due. If
that update was the hundredth, the block would make one too many.
"""

import ast
import contextlib
from types import FrameType
from typing import Any

from driftsum._inputs import Inputs
from driftsum._source import statements_around


class LoopTest:
    """What the test of the innermost loop around `frame` names, if that is a `while`.

    The test itself is never run, since it may have effects. Without the source, nothing is known.
    """

    def __init__(self, frame: FrameType | None) -> None:
        self._frame, self._names, self._inputs = frame, set[str](), Inputs()
        while self._frame and not (loop := _innermost_loop(self._frame)):
            self._frame = self._frame.f_back
        if self._frame and isinstance(loop, ast.While):
            tests = ast.Tuple(_tests(loop), ast.Load())
            self._names = {it.id for it in ast.walk(tests) if isinstance(it, ast.Name)}
            scope = {**self._frame.f_globals, **self._variables()}
            # As a function, so that only the attributes that it names count. An `await` fails.
            with contextlib.suppress(SyntaxError):
                self._inputs = Inputs(eval(f"lambda: {ast.unparse(tests)}", scope))
        self._before = self._variables()

    def has_changed(self) -> bool:
        now = self._variables()
        is_rebound = any(now.get(name) is not it for name, it in self._before.items())
        return is_rebound or self._inputs.first_change() is not None

    def _variables(self) -> dict[str, Any]:
        scope = {**self._frame.f_globals, **self._frame.f_locals} if self._frame else {}
        return {name: scope[name] for name in self._names & scope.keys()}


def _innermost_loop(frame: FrameType) -> ast.stmt | None:
    around = reversed(statements_around(frame) or [])
    return next((it for it in around if isinstance(it, ast.For | ast.AsyncFor | ast.While)), None)


def _tests(loop: ast.While) -> list[ast.expr]:
    """A `while True` has its tests in the `if` statements that leave it."""
    if not isinstance(loop.test, ast.Constant):
        return [loop.test]
    branches = (it for it in loop.body if isinstance(it, ast.If))
    return [it.test for it in branches if isinstance(it.body[-1], ast.Break | ast.Return)]
