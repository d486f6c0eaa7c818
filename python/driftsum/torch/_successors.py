"""Reads from a script's source whether it goes from one loop to another, however the first ends."""

import ast
import linecache
from collections.abc import Iterator
from types import CodeType

from driftsum._source import is_as_in_its_file

_JUMPS = (ast.Return, ast.Raise, ast.Break, ast.Continue)
_EXITS = ("exit", "_exit", "quit")
_LOGS = ("print", "debug", "info", "warning")


def always_leads_to(code: CodeType, first: int, second: int) -> bool:
    """Whether a process that skips the loop at line `first` comes to the one at line `second`.

    It must do on its way what the others did after an error. So a handler in between may only log.
    In doubt this is False.
    """
    if not is_as_in_its_file(code):
        return False
    for node in ast.walk(ast.parse("".join(linecache.getlines(code.co_filename)))):
        for block in (getattr(node, "body", None), getattr(node, "orelse", None)):
            line_up = list(_flattened(block, first)) if isinstance(block, list) else []
            start, end = _index_of(first, line_up), _index_of(second, line_up)
            if start is not None and end is not None and start < end:
                may_leave = any(map(_may_leave, line_up[start + 1 : end]))
                return not (may_leave or _error_skips_more(node, line_up[start], second))
    return False


def _error_skips_more(outer: ast.AST, loop: ast.stmt, second: int) -> bool:
    """Whether anything follows the loop in a `try` or a `with` that ends before line `second`."""
    for it in ast.walk(outer):
        if isinstance(it, ast.Try | ast.With) and it.lineno <= loop.lineno:
            last = [*it.body, *getattr(it, "orelse", ())][-1]
            if (loop.end_lineno or 0) < (last.end_lineno or 0) < second:
                return True
    return bool(getattr(loop, "orelse", None))


def _flattened(block: list[ast.stmt], first: int) -> Iterator[ast.stmt]:
    """Of an `if`, the branch that was taken is known only if it holds the line `first`."""
    for it in block:
        if isinstance(it, ast.With):
            yield from _flattened(it.body, first)
        elif isinstance(it, ast.If) and it.lineno < first <= (it.end_lineno or 0):
            is_in_else = it.orelse and it.orelse[0].lineno <= first
            yield from _flattened(it.orelse if is_in_else else it.body, first)
        elif isinstance(it, ast.Try) and all(map(_only_logs, it.handlers)):
            yield from _flattened([*it.body, *it.orelse, *it.finalbody], first)
        else:
            yield it


def _index_of(line: int, statements: list[ast.stmt]) -> int | None:
    """That of the call, or the `for`, whose head is at this line."""
    for index, it in enumerate(statements):
        head = it.iter if isinstance(it, ast.For) else _call_in(it)
        if head and head.lineno <= line <= (head.end_lineno or 0):
            return index
    return None


def _call_in(node: ast.AST) -> ast.Call | None:
    return node.value if isinstance(node, ast.Expr) and isinstance(node.value, ast.Call) else None


def _name_called(node: ast.AST) -> str:
    function = (call := _call_in(node)) and call.func
    return getattr(function, "id", "") or getattr(function, "attr", "")


def _only_logs(handler: ast.ExceptHandler) -> bool:
    return all(isinstance(it, ast.Pass) or _name_called(it) in _LOGS for it in handler.body)


def _may_leave(statement: ast.stmt) -> bool:
    if isinstance(statement, ast.FunctionDef | ast.ClassDef):
        return False
    return any(isinstance(it, _JUMPS) or _name_called(it) in _EXITS for it in ast.walk(statement))
