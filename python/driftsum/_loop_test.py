"""Tells whether a late `update` ends the program's loop, which has just tested whether to go on.

`while model.steps < 100` is tested before the next block applies the update that is still due. If
that update was the hundredth, the block would make one too many. After any other the block must be
real: the other ranks make that pass, with its batch.
"""

import ast
from collections.abc import Iterator
from types import CodeType, FrameType

from driftsum._source import statements_around

# A condition is evaluated only if it consists of these, since anything else may have effects.
_PLAIN = (
    *(ast.Name, ast.Constant, ast.Attribute, ast.Subscript, ast.Load, ast.Compare),
    *(ast.BoolOp, ast.boolop, ast.BinOp, ast.operator, ast.UnaryOp, ast.unaryop),
    *(ast.Eq, ast.NotEq, ast.Lt, ast.LtE, ast.Gt, ast.GtE, ast.Is, ast.IsNot),
)
_PLAIN_FUNCTIONS = "len", "int", "float", "abs"


class LoopTest:
    """The conditions that end the innermost loop around `frame`, if that is a `while`.

    Without the source, nothing is known.
    """

    def __init__(self, frame: FrameType | None) -> None:
        self._frame, loop = frame, None
        while self._frame and not (loop := _innermost_loop(self._frame)):
            self._frame = self._frame.f_back
        exits = _exits(loop) if isinstance(loop, ast.While) else ()
        plain = (ast.unparse(it) for it in exits if _is_plain(it))
        self._unmet = [it for it in plain if self._is_met(it) is False]

    def has_changed(self) -> bool:
        """Whether the loop would now end, by a condition that was not met before."""
        return any(map(self._is_met, self._unmet))

    def _is_met(self, condition: str) -> bool | None:
        assert self._frame
        try:
            return bool(eval(condition, {**self._frame.f_globals, **self._frame.f_locals}))
        except Exception:
            # As for a variable that the loop sets only further down.
            return None


def call_path(frame: FrameType | None) -> list[tuple[CodeType, int]]:
    """The lines that have led to `frame`. They are the same in each pass of a loop."""
    path = []
    while frame:
        path.append((frame.f_code, frame.f_lineno))
        frame = frame.f_back
    return path


def _innermost_loop(frame: FrameType) -> ast.stmt | None:
    around = reversed(statements_around(frame) or [])
    return next((it for it in around if isinstance(it, ast.For | ast.AsyncFor | ast.While)), None)


def _exits(loop: ast.While) -> Iterator[ast.expr]:
    """Conditions of which any one ends the loop. A `while True` has them in its `if` statements."""
    if not isinstance(loop.test, ast.Constant):
        yield from (ast.UnaryOp(ast.Not(), it) for it in _operands(loop.test, ast.And))
        return
    for it in loop.body:
        if isinstance(it, ast.If) and isinstance(it.body[-1], ast.Break | ast.Return):
            yield from _operands(it.test, ast.Or)


def _operands(test: ast.expr, operator: type[ast.boolop]) -> list[ast.expr]:
    return test.values if isinstance(test, ast.BoolOp) and isinstance(test.op, operator) else [test]


def _is_plain(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        is_plain = ast.unparse(node.func) in _PLAIN_FUNCTIONS
    else:
        # To read `comm.committed` may itself apply the update.
        is_plain = isinstance(node, _PLAIN) and getattr(node, "attr", None) != "committed"
    return is_plain and all(map(_is_plain, ast.iter_child_nodes(node)))
