"""Finds the statements that a running frame is inside of."""

import ast
import linecache
from types import CodeType, FrameType


def parse(code: CodeType) -> ast.Module | None:
    """The file that `code` is from. None without source."""
    try:
        tree = ast.parse("".join(linecache.getlines(code.co_filename)))
    except (SyntaxError, ValueError):
        return None
    return tree if tree.body else None


def statements_around(frame: FrameType) -> list[ast.stmt] | None:
    """Those of its own function whose bodies hold its line, outermost first. None without source.

    A line in a statement's head, `else` or handler is not in its body.
    """
    if not (tree := parse(frame.f_code)):
        return None
    around: list[ast.stmt] = []
    # Outer statements come before those inside them.
    for node in ast.walk(tree):
        if isinstance(node, ast.stmt) and (body := getattr(node, "body", None)):
            is_inside = body[0].lineno <= frame.f_lineno <= body[-1].end_lineno
            if is_inside and isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
                around = []
            elif is_inside:
                around.append(node)
    return around


def is_as_in_its_file(code: CodeType) -> bool:
    """The file may have been edited since the program started."""
    source = "".join(linecache.getlines(code.co_filename))
    try:
        waiting = [compile(source, code.co_filename, "exec", dont_inherit=True)]
    except (SyntaxError, ValueError):
        return False
    while waiting:
        if (it := waiting.pop()) == code and list(it.co_lines()) == list(code.co_lines()):
            return True
        waiting += [constant for constant in it.co_consts if isinstance(constant, CodeType)]
    return False
