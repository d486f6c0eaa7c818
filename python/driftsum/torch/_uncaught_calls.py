"""Refuses a call of the library's own in a loop's body, if its `Aborted` would end the script.

Python doesn't let `Replica.iterations` catch its body's errors. So the first fault would end every
survivor, and the state with them. Where the source leaves any doubt, the call is allowed.
"""

import ast
import contextlib
import sys
import threading
from collections.abc import Iterator
from types import FrameType

import driftsum
from driftsum._source import is_as_in_its_file, parse, statements_around

# Context managers whose names begin so let every error pass.
_TRANSPARENT = "torch.no_grad(", "torch.inference_mode(", "torch.autocast(", "driftsum.init("
# Where a call is on its way from the script to the hook.
_CALL_PATH = "driftsum._group", "driftsum._job"


@contextlib.contextmanager
def refusing(comm: driftsum.Communicator) -> Iterator[None]:
    """Around the first body only, so that no refusal ends a job which has trained."""
    thread, allowed = threading.get_ident(), set[tuple[object, int]]()

    def check() -> None:
        frames = list(_outwards(sys._getframe(1)))
        while frames and _module(frames[0]) in _CALL_PATH:
            del frames[0]
        if threading.get_ident() != thread or (frames[0].f_code, frames[0].f_lineno) in allowed:
            return
        if not any(map(_may_catch, frames)):
            raise driftsum.ConfigError(
                "the body calls the communicator itself, and nothing catches the Aborted that this "
                "raises at a fault, so every survivor would end. Use replica.run(count, body), or "
                "catch driftsum.Aborted and driftsum.AgentLost around the call"
            )
        allowed.add((frames[0].f_code, frames[0].f_lineno))

    comm._check_call = check
    try:
        yield
    finally:
        comm._check_call = lambda: None


def _outwards(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _may_catch(frame: FrameType) -> bool:
    # It starts `python -m`, and has no source.
    if _module(frame) == "runpy":
        return False
    if _module(frame).partition(".")[0] == "driftsum":
        return True
    around = statements_around(frame)
    if around is None or not all(map(_lets_errors_pass, around)):
        return True
    return _is_in_a_head_that_may_catch(frame) or not is_as_in_its_file(frame.f_code)


def _is_in_a_head_that_may_catch(frame: FrameType) -> bool:
    """An item of a `with` gets the errors of those after it, as they are made, entered or left."""
    return any(
        isinstance(it, ast.With | ast.AsyncWith)
        and it.lineno <= frame.f_lineno <= (it.end_lineno or 0)
        and not all(ast.unparse(item).startswith(_TRANSPARENT) for item in it.items[:-1])
        for it in ast.walk(parse(frame.f_code) or ast.Pass())
    )


def _lets_errors_pass(statement: ast.stmt) -> bool:
    if isinstance(statement, ast.With):
        return all(ast.unparse(it).startswith(_TRANSPARENT) for it in statement.items)
    return isinstance(statement, ast.For | ast.While | ast.If)
