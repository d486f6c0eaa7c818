"""Tells whether the exception that is being handled is going to end the process.

`sys.exc_info()` is the same in a `finally` that passes an error on as in an `except` that puts an
end to it. The bytecode differs, so this follows the way that the exception has yet to go. In any
doubt the answer is no.
"""

import _thread
import contextlib
import dis
import inspect
import os
import sys
import time
import weakref
from collections.abc import Callable
from types import FrameType

_SUSPENDS = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_POLL_S, _QUIET_POLLS = 0.05, 10
_watching = _thread.allocate_lock()


def is_bound_to_fail(error: BaseException) -> bool:
    """Whether the running handler raises `error` again, and nothing further out could catch it."""
    # Python 3.10 has no table of handlers, and any new version may change what the bytecode means.
    if not (3, 11) <= sys.version_info < (3, 14):
        return False
    # A prompt outlives any error, and C functions such as `list` absorb a `StopIteration`.
    if is_interactive() or isinstance(error, StopIteration) or error.__traceback__ is None:
        return False
    frame = error.__traceback__.tb_frame
    try:
        if not _passes_it_on(frame, is_handling=True):
            return False
        while frame.f_back:
            frame = frame.f_back
            if not _passes_it_on(frame, is_handling=False):
                return False
    except Exception:
        # `dis` needs room on the stack, and can't print every constant.
        return False
    return frame is program_frame()


def when_absorbed(error: BaseException, then: Callable[[], None]) -> None:
    """Calls `then` on another thread, if the program goes on without `error` after all.

    Bytecode doesn't show that C code, such as `hasattr`, will catch an error. But then the error is
    freed. It may have been replaced by another, so the program must also run on for half a second
    with no exception in hand. That is as long as any close in a handler waits for the exit.
    """
    process, thread, program = os.getpid(), _thread.get_ident(), program_frame()

    def is_running() -> bool:
        frame = sys._current_frames().get(thread)
        while frame and frame is not program:
            frame = frame.f_back
        return bool(frame) and os.getpid() == process

    def watch() -> None:
        quiet_polls = 0
        while quiet_polls < _QUIET_POLLS:
            time.sleep(_POLL_S)
            with _watching:
                if not is_running():
                    return
                # It is a triple before Python 3.12.
                handled: object = sys._current_exceptions().get(thread)
                is_quiet = handled is None or (type(handled) is tuple and handled[1] is None)
                quiet_polls = quiet_polls + 1 if is_quiet else 0
                if quiet_polls == _QUIET_POLLS:
                    then()

    def start() -> None:
        # Cleanup code may join every thread that `threading` knows of.
        with contextlib.suppress(RuntimeError):
            if not sys.is_finalizing():
                _thread.start_new_thread(watch, ())

    # A built-in exception takes no weak reference. A set does, and the error can still be pickled.
    weakref.finalize(vars(error).setdefault("_driftsum_mark", set()), start).atexit = False


def await_watchers() -> None:
    """Called at exit. A thread that came back from native code later could abort the process."""
    # A forked child may have inherited the lock as held.
    if _watching.acquire(timeout=5):
        _watching.release()


def program_frame() -> FrameType | None:
    """The caller's outermost frame, unless it was called by C code that may carry on afterwards."""
    frame = sys._getframe()
    while frame.f_back:
        frame = frame.f_back
    name = frame.f_globals.get("__name__")
    is_program = name == "runpy" or (name, frame.f_code.co_name) == ("__main__", "<module>")
    return frame if is_program else None


def has_returned(frame: FrameType) -> bool:
    """Whether a frame that has ended did so with no exception, not even `SystemExit`."""
    return dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")


def is_interactive() -> bool:
    return hasattr(sys, "ps1") or bool(sys.flags.inspect)


def _passes_it_on(frame: FrameType, *, is_handling: bool) -> bool:
    """Whether every path takes the exception out of this frame.

    If the frame `is_handling` it, the paths begin at the running instruction. Otherwise they begin
    at the handler that covers that instruction.
    """
    code = frame.f_code
    bytecode = dis.Bytecode(code)
    table = getattr(bytecode, "exception_entries", None)
    if table is None or code.co_flags & _SUSPENDS or code.co_name == "__del__":
        return False
    instructions = list(bytecode)
    index_of = {it.offset: index for index, it in enumerate(instructions)}
    outside = -1

    def handler_for(index: int) -> int:
        offset = instructions[index].offset
        return next((index_of[it.target] for it in table if it.start <= offset < it.end), outside)

    running = max(index for offset, index in index_of.items() if offset <= frame.f_lasti)
    pending, seen = [running if is_handling else handler_for(running)], set[int]()
    while pending:
        index = pending.pop()
        is_new = index not in seen
        seen.add(index)
        if not is_new or index == outside:
            continue
        it = instructions[index]
        if it.opname == "RERAISE" or (it.opname, it.arg) == ("RAISE_VARARGS", 0):
            pending.append(handler_for(index))
            continue
        if index + 1 == len(instructions) or _may_end_it(it, instructions[index + 1]):
            return False
        if it.opcode in dis.hasjrel:
            pending.append(index_of[it.argval])
        if not it.opname.startswith(("JUMP_FORWARD", "JUMP_BACKWARD")):
            pending.append(index + 1)
    # A handler that loops for ever doesn't fail.
    return outside in seen


def _may_end_it(it: dis.Instruction, following: dis.Instruction) -> bool:
    """Whether the handler ends here, or may put another exception or exit code in its place."""
    if it.opname == "POP_EXCEPT":
        return following.opname != "RERAISE"
    return it.opname.startswith(("RETURN", "RAISE")) or it.argval in ("exit", "_exit", "quit")
