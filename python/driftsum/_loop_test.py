"""Tells whether a late `update` ends the program's loop, which has just tested whether to go on.

`while model.steps < 100` is tested before the next block applies the update that is still due. If
that update was the hundredth, the block would make one too many. After any other the block must be
real: the other ranks make that pass, with its batch. So in every doubt the answer is no.

By then the pass may have taken a batch, which nothing can give back. So where it is safe, the
update is applied before the loop's test: see `_catch_up.py`.
"""

import ast
import contextlib
import dis
import inspect
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Any

import numpy as np

from driftsum._inputs import LEAVES, Inputs
from driftsum._source import is_as_in_its_file, parse, statements_around

Loop = ast.For | ast.AsyncFor | ast.While

# A condition is evaluated only if it consists of these, since anything else may have effects.
_PLAIN = (
    *(ast.Name, ast.Constant, ast.Attribute, ast.Subscript, ast.Load, ast.Compare),
    *(ast.BoolOp, ast.boolop, ast.BinOp, ast.operator, ast.UnaryOp, ast.unaryop),
    *(ast.Eq, ast.NotEq, ast.Lt, ast.LtE, ast.Gt, ast.GtE, ast.Is, ast.IsNot),
)
_PLAIN_FUNCTIONS = "len", "int", "float", "abs"
_VARIABLES = ast.Name, ast.Attribute, ast.Subscript
_LOOPS = ast.For, ast.AsyncFor, ast.While
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_COMPREHENSIONS = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp


class LoopTest:
    """The conditions that end the innermost loop around `frame`, if that is a `while`.

    It is made as leaving a block fails, and notes their operands. One whose operands are the same
    just before the late update is taken to be as the loop has tested it in between.
    """

    def __init__(self, frame: FrameType | None) -> None:
        self._frame, loop = frame, None
        while self._frame and not (loop := _innermost_loop(self._frame)):
            self._frame = self._frame.f_back
        self.place = (self._frame, loop) if self._frame and loop else None
        self._loop = loop if isinstance(loop, ast.While) else None
        exits = filter(_is_plain, _exits(self._loop)) if self._loop else ()
        self._operands = {it: values for it in exits if (values := self._values(it))}

    def is_repeated_by(self, frame: FrameType | None) -> bool:
        """Whether a block that `frame` enters, by the late block's path, is in the next pass.

        The loop must also be able to spare that pass: its source shows no later use of its batches.
        """
        while frame and frame is not self._frame and not _is_in_a_loop(frame):
            frame = frame.f_back
        if not (frame and frame is self._frame and self._loop and is_as_in_its_file(frame.f_code)):
            return False
        return not _repeats_in_its_line(self._loop, frame) and _is_last(self._loop, frame.f_code)

    def prepare_for_update(self) -> None:
        """Forgets each condition that is met already, or whose operands have changed."""
        self._operands = {
            condition: values
            for condition, values in self._operands.items()
            if self._values(condition) == values and self._is_met(condition) is False
        }

    def has_changed(self) -> bool:
        """Whether the loop would now end, by a condition that was not met before."""
        return any(map(self._is_met, self._operands))

    def reads(self, inputs: Inputs) -> bool:
        """Whether a way out of the loop, of whatever kind, tests something that `update` can reach.

        A loop that tests `comm.committed` has no need to know, since that waits by itself.
        """
        parts = [it for condition in self._all_exits() for it in ast.walk(condition)]
        if any(getattr(it, "attr", None) == "committed" for it in parts):
            return False
        for it in parts:
            with contextlib.suppress(Exception):
                if isinstance(it, ast.Name | ast.Attribute) and self._is_safe_to_read(it):
                    name = it.id if isinstance(it, ast.Name) else it.attr
                    if inputs.includes(name, self._evaluate(it)):
                        return True
        return False

    def lines_after(self, statement: ast.stmt) -> set[tuple[str, int]]:
        """Those of the loop that follow `statement`, but for the tests that end the loop."""
        assert self.place
        frame, loop = self.place
        lines = set(range((statement.end_lineno or 0) + 1, (loop.body[-1].end_lineno or 0) + 1))
        lines -= {it.lineno for it in self._all_exits() if hasattr(it, "lineno")}
        return {(frame.f_code.co_filename, line) for line in lines}

    def ends_anyway(self) -> bool:
        """As by a flag that the loop's handler has set, to give up."""
        return any(self._plain_operands(it) and self._is_met(it) for it in self._all_exits())

    def _all_exits(self) -> Iterator[ast.expr]:
        loop = self.place[1] if self.place else None
        if isinstance(loop, ast.While) and not isinstance(loop.test, ast.Constant):
            yield from _exits(loop)
        for it in loop.body if loop else ():
            if isinstance(it, ast.If) and isinstance(it.body[-1], ast.Break | ast.Return):
                yield from _split(it.test, ast.Or)

    def _is_met(self, condition: ast.expr) -> bool | None:
        try:
            return bool(self._evaluate(condition))
        except Exception:
            return None

    def _values(self, condition: ast.expr) -> list[object] | None:
        """None if an operand is not a plain value, or if the loop's own lines assign to one."""
        assert self._loop
        parts = [it for it in ast.walk(condition) if isinstance(it, _VARIABLES)]
        if set(map(ast.unparse, parts)) & set(_assigned_in(self._loop)):
            return None
        return self._plain_operands(condition)

    def _plain_operands(self, condition: ast.expr) -> list[object] | None:
        try:
            if not self._is_safe_to_read(condition):
                return None
            return [_plain_value(self._evaluate(it)) for it in _operands(condition)]
        except Exception:
            return None

    def _is_safe_to_read(self, node: ast.expr) -> bool:
        parts = [it for it in ast.walk(node) if isinstance(it, _VARIABLES)]
        # An owner comes before its attribute, so no property is run.
        return _is_plain(node) and not any(map(self._is_property, reversed(parts)))

    def _is_property(self, node: ast.expr) -> bool:
        if not isinstance(node, ast.Attribute):
            return False
        attribute = inspect.getattr_static(self._evaluate(node.value), node.attr, None)
        return isinstance(attribute, property)

    def _evaluate(self, node: ast.expr) -> Any:
        assert self._frame
        return eval(ast.unparse(node), {**self._frame.f_globals, **self._frame.f_locals})


def call_path(frame: FrameType | None) -> list[tuple[CodeType, int]]:
    """The calls that have led to `frame`. They are the same in each pass of a loop."""
    path = []
    while frame:
        path.append((frame.f_code, frame.f_lasti))
        frame = frame.f_back
    return path


def _innermost_loop(frame: FrameType) -> Loop | None:
    around = reversed(statements_around(frame) or [])
    return next((it for it in around if isinstance(it, _LOOPS)), None)


def _is_in_a_loop(frame: FrameType) -> bool:
    """By its bytecode, which also shows a comprehension, and a loop without source."""
    jumps = (it for it in dis.get_instructions(frame.f_code) if "JUMP" in it.opname)
    return any(it.argval <= frame.f_lasti <= it.offset for it in jumps)


def _repeats_in_its_line(loop: ast.While, frame: FrameType) -> bool:
    return any(
        it.lineno <= frame.f_lineno <= (it.end_lineno or 0)
        for it in ast.walk(loop)
        if isinstance(it, ast.expr) and (isinstance(it, _COMPREHENSIONS) or _calls(it, "map"))
    )


def _is_last(loop: ast.While, code: CodeType) -> bool:
    """Its function has no loop around or after it, and its iterators are of no further use."""
    start, end = loop.lineno, loop.end_lineno or 0
    tree = parse(code) or loop
    scopes = [
        it
        for it in ast.walk(tree)
        if isinstance(it, _FUNCTIONS) and it.lineno < start and end <= (it.end_lineno or 0)
    ]
    nodes: list[Any] = list(_own_nodes(scopes[-1] if scopes else tree))
    others = (it for it in nodes if isinstance(it, _LOOPS) and not start <= it.lineno <= end)
    if any((it.end_lineno or 0) >= end for it in others):
        return False
    names = [it for it in nodes if isinstance(it, ast.Name)]
    spent = {it.id for it in names if isinstance(it.ctx, ast.Store)}
    spent -= {it.id for it in names if it.lineno > end}
    calls = (it for it in ast.walk(loop) if isinstance(it, ast.Call) and _calls(it, "next"))
    return all(ast.unparse(source) in spent for it in calls for source in it.args[:1])


def _exits(loop: ast.While) -> Iterator[ast.expr]:
    """Conditions of which any one ends the loop. A `while True` has them in its `if` statements."""
    if not isinstance(loop.test, ast.Constant):
        yield from (ast.UnaryOp(ast.Not(), it) for it in _split(loop.test, ast.And))
        return
    for it in loop.body:
        # A pass may skip what follows.
        if any(isinstance(node, ast.Continue) for node in ast.walk(it)):
            return
        if isinstance(it, ast.If) and isinstance(it.body[-1], ast.Break | ast.Return):
            yield from _split(it.test, ast.Or)


def _split(test: ast.expr, operator: type[ast.boolop]) -> list[ast.expr]:
    return test.values if isinstance(test, ast.BoolOp) and isinstance(test.op, operator) else [test]


def _own_nodes(node: ast.AST) -> Iterator[ast.AST]:
    """All below `node`, but for the functions that it defines."""
    for child in ast.iter_child_nodes(node):
        if not isinstance(child, _FUNCTIONS):
            yield child
            yield from _own_nodes(child)


def _assigned_in(loop: ast.While) -> Iterator[str]:
    for it in _own_nodes(loop):
        if isinstance(it, _VARIABLES) and not isinstance(it.ctx, ast.Load):
            yield ast.unparse(it)


def _operands(node: ast.AST) -> Iterator[ast.expr]:
    if isinstance(node, ast.expr) and (isinstance(node, _VARIABLES) or _calls(node, "len")):
        yield node
        return
    for child in node.args if isinstance(node, ast.Call) else ast.iter_child_nodes(node):
        yield from _operands(child)


def _plain_value(value: Any) -> object:
    """To read a GPU's tensor could wait for ever, so that raises like any other object."""
    if type(value) in LEAVES:
        return value
    if isinstance(value, np.generic | np.ndarray) or value.is_cpu:
        return value.item()
    raise TypeError("not a plain value")


def _calls(node: ast.AST, *names: str) -> bool:
    return isinstance(node, ast.Call) and ast.unparse(node.func) in names


def _is_plain(node: ast.AST) -> bool:
    is_plain = isinstance(node, _PLAIN) or _calls(node, *_PLAIN_FUNCTIONS)
    # To read `comm.committed` may itself apply the update.
    is_plain &= getattr(node, "attr", None) != "committed"
    return is_plain and all(map(_is_plain, ast.iter_child_nodes(node)))
