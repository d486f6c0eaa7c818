"""Tells which future's callback makes a call, so that the ranks can compare that.

NCCL runs a future's callbacks at once. Ours run later, on a worker's thread, so a callback's call
may be in time on one rank and be overtaken on another. Each call therefore says which callback made
it, and whether an earlier one had yet to finish. If any rank says the latter, all must name the
same function, or else the step is skipped with `Mismatch`.

Callbacks that have the same function are *twins*, and are told apart by counting them. But ranks
may have attached a function unequally often, as after `rejoin`. So the counts must agree only if
some rank has an earlier twin yet to finish. Otherwise no twin's call can have overtaken another's.
"""

import collections
import contextlib
import functools
import itertools
import threading
import weakref
import zlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import torch

from driftsum.torch._backend.workers import serving

if TYPE_CHECKING:
    from driftsum._native import Origin

_counter = itertools.count()
# A twin's number has 16 bits, and the greatest is reserved.
_TWINS = 0xFFFF
# PyTorch's hooks that make calls from a future's callback.
_HOOKS_THAT_CALL_AGAIN = tuple(
    f"torch.distributed.algorithms.ddp_comm_hooks.{name}"
    for name in ("powerSGD_hook", "quantization_hooks", "ddp_zero_hook")
)


class _Scope:
    """One run of a callback, or else a thread's own code."""

    generation = 0
    """Rises whenever all ranks count their callbacks anew."""

    def __init__(self, parent: "_Scope | None" = None, name: int = 0, twin: int = 0) -> None:
        self.name, self.twin = name, twin
        """Of its function and its parents', or 0 for a thread's own code; and which twin it is."""
        self.lineage: frozenset[int] = parent.lineage | {name} if parent else frozenset()
        """Its own name and its parents'. A twin of a parent may yet attach a twin of this."""
        self.place: tuple[int, ...] = (*parent.place, next(_counter)) if parent else ()
        """Places compare as callbacks would run if their futures were done."""
        self.unfinished: weakref.WeakValueDictionary[int, _Scope]
        self.unfinished = parent.unfinished if parent else weakref.WeakValueDictionary()
        """The callbacks that stem from the same thread. Those of other threads have no order."""
        self._attached = collections.Counter[str]()
        self._generation = _Scope.generation

    def attach(self, function: str) -> "_Scope":
        if self._generation != _Scope.generation and not self.name:
            self._generation, self._attached = _Scope.generation, collections.Counter()
        self._attached[function] += 1
        name = 1 + zlib.crc32(f"{self.name} {function}".encode()) // 2
        scope = _Scope(self, name, (1021 * self.twin + self._attached[function]) % _TWINS)
        self.unfinished[id(scope)] = scope
        return scope

    def overtaken(self) -> list["_Scope"]:
        """The callbacks that would have run by now, had their futures been done, and have not."""
        here = (*self.place, next(_counter))
        scopes = (it for reference in self.unfinished.valuerefs() if (it := reference()))
        return [it for it in scopes if it.place < here and it.place != here[: len(it.place)]]


_main = _Scope()


class _Current(threading.local):
    def __init__(self) -> None:
        # A thread that Python didn't start is one of backward's, for which the program waits.
        thread = threading.current_thread()
        is_main = thread is threading.main_thread() or isinstance(thread, threading._DummyThread)
        self.scope = _main if is_main else _Scope()


_current = _Current()


def origin() -> "Origin":
    """That of a call which this thread makes now."""
    scope = _current.scope
    if not (overtaken := scope.unfinished and scope.overtaken()):
        return scope.name, False, scope.twin, False
    return scope.name, True, scope.twin, any(it.name in scope.lineage for it in overtaken)


def count_anew() -> None:
    """For a point that all ranks pass together. A replacement has attached no callbacks yet."""
    _Scope.generation += 1


@functools.cache
def watch_callbacks() -> None:
    """Wraps the methods of PyTorch's own class, since C++ makes the futures that a program gets.

    There is no other way to see the callback of a future that is done: it runs at once.
    """
    for name in ("then", "add_done_callback"):
        setattr(torch._C.Future, name, _watching(getattr(torch._C.Future, name)))
    torch._C.Future.wait = _serving(torch._C.Future.wait)  # type: ignore[method-assign, assignment]


def _serving(method: Callable[[Any], Any]) -> Callable[[Any], Any]:
    """A callback may wait for a future that its own thread has yet to complete."""

    def wait(future: Any) -> Any:
        if (worker := serving.worker) and not future.done():
            future.add_done_callback(lambda _: worker.wake())
            worker.serve_until(future.done)
        return method(future)

    return wait


def _watching(method: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    def attach(future: Any, callback: Any) -> Any:
        module = str(getattr(callback, "__module__", ""))
        # Our own callbacks make no calls.
        if module.startswith("driftsum."):
            return method(future, callback)
        if module.startswith(_HOOKS_THAT_CALL_AGAIN):
            # The callbacks of a future that is done run at once, and so in the program's order.
            with contextlib.suppress(RuntimeError):  # The callback gets it too.
                future.wait()
        scope = _current.scope.attach(_describe(callback))

        def run(done: Any) -> Any:
            outer, _current.scope = _current.scope, scope
            try:
                return callback(done)
            finally:
                _current.scope = outer
                scope.unfinished.pop(id(scope), None)

        return method(future, run)

    return attach


def _describe(callback: Any) -> str:
    """Leaves out the file's path, which may differ between hosts."""
    while isinstance(callback, functools.partial):
        callback = callback.func
    if code := getattr(callback, "__code__", None):
        return f"{code.co_name}:{code.co_firstlineno}"
    return type(callback).__qualname__
