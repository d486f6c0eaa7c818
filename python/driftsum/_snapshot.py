"""Keeps what an `update` reads as it was at the vote, for an update that has to run late.

If the wait for a vote's outcome fails, the program goes on, and may clear its gradient for the next
attempt before `update` has applied it. So the data that `update` names is copied at the failure.
What has changed since is put back while `update` runs, and changed again afterwards. The effect is
that of an update on time, followed by the program's own lines. If something has changed
that can't be put back, `update` must not run at all.
"""

import contextlib
import dataclasses
import functools
import io
import json
import numbers
import os
import random
import sys
import sysconfig
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from types import CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from driftsum._files import Reads
from driftsum._inputs import LEAVES, Inputs, fingerprints, names_in, place
from driftsum._reference import Array

Restore = Callable[[], contextlib.AbstractContextManager[None]]
# Whether PyTorch is in inference mode, whether it records gradients, autocast's type by device,
# whether autocast caches its casts, and how many of its regions are open.
_Modes = tuple[bool, bool, dict[str, Any], bool, int]

_UNSET: Any = object()
_STANDARD = sysconfig.get_path("stdlib")


class Snapshot:
    """The arrays, variables, attributes, dicts and lists that a function's code leads to.

    It follows calls within the function's own folder, but not into libraries, whose private state
    must never be turned back. Of PyTorch's tensors it keeps only `grad` and `requires_grad`. It
    also keeps random generators' states, the environment, context variables, a `StringIO` and
    PyTorch's modes. `inputs` covers the rest, and `others`, which the function reads too.
    """

    def __init__(self, function: Callable[[], object], *others: object) -> None:
        self.inputs = Inputs(function, *others)
        self._function, self._names = function, set[str]()
        inner: Any = getattr(function, "func", function)
        self._home = getattr(inner, "__globals__", None)
        file = (self._home or {}).get("__file__")
        self._folder = os.path.join(os.path.dirname(file), "") if file else None
        # A function that is found late may name attributes of an object that was passed early.
        known = -1
        while known < len(self._names):
            known = len(self._names)
            found = self._walk()
        self._parts = [part for item in found for part in self._copy(item)]
        self._parts += _copy_hidden(self.inputs)
        self._reads, self._modes = Reads(), _modes()

    def lasting_change(self) -> str | None:
        """Says what has changed that can't be put back, if anything has."""
        if not self.inputs.first_change():
            return None
        with self.restored():
            return self._change()

    def run_as_before(
        self, update: Callable[[], object], save: Callable[[], Any] | None
    ) -> str | None:
        """Runs `update` with all put back. If it can't, or the state is wrong now, says why.

        The program's changes are made again in the same objects. But `update` may have given one of
        them another role, as when it swaps two buffers. So the changes must reach no part of what
        `save` returns that they did not reach before.
        """
        is_watched = save and self.inputs.first_change()

        def state() -> set[tuple[object, object]]:
            return set(fingerprints(save())) if save and is_watched else set()

        before = state()
        with self.restored():
            # The loop's own iterator is often within reach. It counts only if `update` uses it.
            moved = self.inputs.moved_iterators()
            if changed := self._change(moved):
                return changed
            reached = {path for path, _ in before ^ state()}
            places = list(map(place, moved))
            with _restore_modes(self._modes):
                changed_file = self._reads.first_changed_in(update)
            has_used_one = places != list(map(place, moved))
            after = state()
        if changed_file:
            return f"the file {changed_file}, which `update` has read, has changed"
        if has_used_one:
            return "an iterator that `update` has used has moved"
        if {path for path, _ in after ^ state()} - reached:
            return "the program has changed an object that `update` makes a part of the state"
        return None

    def _change(self, spared: Iterable[Any] = ()) -> str | None:
        kind = self.inputs.first_change(spared)
        return kind and f"a {kind} that `update` may read has changed"

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for restore in self._parts:
                stack.enter_context(restore())
            yield

    def _walk(self) -> list[Any]:
        found: dict[int, Any] = {}
        waiting: list[Any] = [self._function]
        while waiting:
            if id(item := waiting.pop()) not in found:
                found[id(item)] = item
                waiting += [it for it in self._children(item) if type(it) not in LEAVES]
        return list(found.values())

    def _children(self, item: Any) -> list[Any]:
        kind = type(item)
        if kind is FunctionType:
            if not self._is_own(item.__globals__):
                return []
            self._names.update(names_in(item.__code__))
            defaults = [item.__defaults__, item.__kwdefaults__]
            return [*(item.__closure__ or ()), *defaults, *self._variables(item)[1].values()]
        if kind is MethodType:
            return [item.__func__, item.__self__]
        if kind is functools.partial:
            return [item.func, item.args, item.keywords]
        if issubclass(kind, list | tuple | deque):
            return list(item)
        if issubclass(kind, type):
            names = (*self._names, "__call__")
            methods = [vars(base).get(name) for base in item.__mro__[:-1] for name in names]
            return [it for it in methods if type(it) is FunctionType]
        return [kind, *self._variables(item)[1].values()]

    def _variables(self, item: Any) -> tuple[Any, dict[Any, Any]]:
        """Where `item` keeps its variables, and the values of those that `update` may read."""
        kind = type(item)
        if kind is CellType:
            return (cell := _Cell(item)), {None: cell.get(None, _UNSET)}
        if issubclass(kind, dict):
            return item, dict(item)
        if issubclass(kind, type) or not kind.__dictoffset__:
            return None, {}
        scope = item.__globals__ if kind is FunctionType else vars(item)
        if issubclass(kind, FunctionType | ModuleType) and not self._is_own(scope):
            return scope, {}
        return scope, {name: scope[name] for name in self._names & scope.keys()}

    def _is_own(self, scope: dict[str, Any]) -> bool:
        if scope.get("__name__", "").partition(".")[0] == "driftsum":
            return False
        if scope is self._home:
            return True
        file = scope.get("__file__") or ""
        is_library = file.startswith(_STANDARD) or "-packages/" in file
        return self._folder is not None and file.startswith(self._folder) and not is_library

    def _copy(self, item: Any) -> Iterator[Restore]:
        if issubclass(type(item), np.ndarray):
            array = np.asarray(item)
            if array.flags.writeable and array.nbytes and not array.dtype.hasobject:
                elements = array.view(f"V{array.itemsize}")
                yield functools.partial(_restore_array, elements, elements.copy())
        elif type(item) in (list, deque):
            yield functools.partial(_restore_list, item, list(item))
        elif type(item) is dict and all(map(_is_data, item.values())):
            yield functools.partial(_restore_dict, item, item.copy())
        else:
            scope, values = self._variables(item)
            for name, value in values.items():
                if _is_data(value):
                    yield functools.partial(_restore_variable, scope, name, value)


class _Cell:
    """A variable of an enclosing function, as a dict with one entry."""

    def __init__(self, cell: CellType) -> None:
        self._cell = cell

    def get(self, _: None, default: Any) -> Any:
        try:
            return self._cell.cell_contents
        except ValueError:
            return default

    def __setitem__(self, _: None, value: Any) -> None:
        self._cell.cell_contents = value

    def pop(self, *_: None) -> None:
        del self._cell.cell_contents


def _is_data(value: Any) -> bool:
    """Anything else, such as a file, may have been replaced because the old one is of no use."""
    kind = type(value)
    plain = kind in LEAVES or issubclass(kind, numbers.Number | list | tuple | dict | deque)
    is_record = kind is SimpleNamespace or dataclasses.is_dataclass(kind)
    return plain or is_record or kind is io.StringIO or hasattr(kind, "__array__")


def _copy_hidden(inputs: Inputs) -> Iterator[Restore]:
    """What libraries keep on the program's behalf, and show only by their methods."""
    yield functools.partial(_restore_environment, dict(os.environ))
    for tensor in inputs.tensors():
        for name in ("requires_grad", "grad") if tensor.is_leaf else ():
            yield functools.partial(_restore_attribute, tensor, name, getattr(tensor, name))
    for read, write in _generators(inputs):
        yield functools.partial(_restore_generator, read, write, read())
    for variable in inputs.instances(ContextVar):
        with contextlib.suppress(LookupError):
            yield functools.partial(_restore_context_variable, variable, variable.get())
    for text in inputs.instances(io.StringIO):
        if type(text) is io.StringIO and not text.closed:
            yield functools.partial(_restore_text, text, text.__getstate__())


def _generators(inputs: Inputs) -> Iterator[tuple[Callable[[], Any], Callable[[Any], object]]]:
    """How to read and to write the state of each random generator: the global ones, and others."""
    yield random.getstate, random.setstate
    yield functools.partial(np.random.get_state, legacy=False), np.random.set_state
    for it in inputs.instances(random.Random):
        if not isinstance(it, random.SystemRandom):
            yield it.getstate, it.setstate
    for it in inputs.instances(np.random.RandomState):
        yield functools.partial(it.get_state, legacy=False), it.set_state
    for it in inputs.instances(np.random.Generator, np.random.BitGenerator):
        bits = getattr(it, "bit_generator", it)
        yield functools.partial(getattr, bits, "state"), functools.partial(setattr, bits, "state")
    if torch := sys.modules.get("torch"):
        shared = torch.default_generator, *torch.cuda.default_generators
        for it in (*shared, *inputs.instances(torch.Generator)):
            yield it.get_state, it.set_state


def _modes() -> _Modes | None:
    if not (torch := sys.modules.get("torch")):
        return None
    casts = {
        device: torch.get_autocast_dtype(device) if torch.is_autocast_enabled(device) else None
        for device in ("cpu", "cuda")
    }
    cache = torch.is_autocast_cache_enabled(), _autocast_depth(torch)
    return torch.is_inference_mode_enabled(), torch.is_grad_enabled(), casts, *cache


def _autocast_depth(torch: Any) -> int:
    """PyTorch tells it only as it changes it. It drops its cached casts when it is back at 0."""
    torch.autocast_increment_nesting()
    return int(torch.autocast_decrement_nesting())


def _set_autocast_depth(torch: Any, depth: int) -> None:
    while _autocast_depth(torch) < depth:
        torch.autocast_increment_nesting()
    while _autocast_depth(torch) > depth:
        torch.autocast_decrement_nesting()


def drop_cached_casts() -> None:
    """Under `torch.autocast`, `update` would use the copies of the weights that the body has made.

    Those are gone if `update` is late, and can't be made again. So no `update` gets or leaves any.
    """
    torch: Any = sys.modules.get("torch")
    # Another thread may be in the middle of importing it.
    if hasattr(torch, "autocast") and _autocast_depth(torch):
        torch.clear_autocast_cache()


@contextlib.contextmanager
def _restore_modes(saved: _Modes | None) -> Iterator[None]:
    """The loop's test of `comm.committed` is outside any `with` that was around the block."""
    with contextlib.ExitStack() as stack:
        if saved and (later := _modes()):
            torch, (inference, grad, casts, caches, depth) = sys.modules["torch"], saved
            if inference != later[0]:
                stack.enter_context(torch.inference_mode(inference))
            if grad != torch.is_grad_enabled():
                stack.enter_context(torch.set_grad_enabled(grad))
            for device, dtype in casts.items():
                if dtype != later[2][device]:
                    stack.enter_context(torch.autocast(device, dtype, enabled=dtype is not None))
            stack.callback(torch.set_autocast_cache_enabled, later[3])
            torch.set_autocast_cache_enabled(caches)
            stack.callback(_set_autocast_depth, torch, _autocast_depth(torch))
            _set_autocast_depth(torch, depth)
            stack.callback(drop_cached_casts)
        yield


@contextlib.contextmanager
def _restore_generator(
    read: Callable[[], Any], write: Callable[[Any], object], saved: Any
) -> Iterator[None]:
    text = functools.partial(json.dumps, default=lambda array: array.tolist())
    if text(later := read()) == text(saved):
        yield
        return
    write(saved)
    try:
        yield
    finally:
        write(later)


@contextlib.contextmanager
def _restore_array(array: Array, saved: Array) -> Iterator[None]:
    """Only changed elements are touched, since `update` may write to others of the same array."""
    changed = array != saved
    later, array[changed] = array[changed], saved[changed]
    try:
        yield
    finally:
        array[changed] = later


@contextlib.contextmanager
def _restore_list(items: list[Any] | deque[Any], saved: list[Any]) -> Iterator[None]:
    """A list that has only grown may be a log, to which `update` adds too. Both additions stay."""
    later = list(items)
    has_grown = len(later) >= len(saved) and all(a is b for a, b in zip(later, saved, strict=False))
    if has_grown and len(later) == len(saved):
        yield
        return
    items.clear()
    items.extend(saved)
    try:
        yield
    finally:
        if not has_grown:
            items.clear()
        items.extend(later[len(saved) :] if has_grown else later)


@contextlib.contextmanager
def _restore_dict(items: dict[Any, Any], saved: dict[Any, Any]) -> Iterator[None]:
    """The keys get their old order too, on which the bits of a sum over them depend."""
    later = items.copy()
    written = {key: it for key, it in later.items() if saved.get(key, _UNSET) is not it}
    if list(later) != list(saved) or written:
        items.clear()
        items.update(saved)
    try:
        yield
    finally:
        for key in saved.keys() - later.keys():
            items.pop(key, None)
        items.update(written)


@contextlib.contextmanager
def _restore_attribute(owner: Any, name: str, saved: Any) -> Iterator[None]:
    """Of a tensor. One that has become part of a graph can't be put back, which `Inputs` sees."""
    if not owner.is_leaf or (later := getattr(owner, name)) is saved:
        yield
        return
    setattr(owner, name, saved)
    try:
        yield
    finally:
        setattr(owner, name, later)


@contextlib.contextmanager
def _restore_environment(saved: dict[str, str]) -> Iterator[None]:
    """Only changed variables are touched, since other threads may be reading the rest."""
    later = dict(os.environ)
    changed = {name for name, _ in later.items() ^ saved.items()}

    def write(values: dict[str, str]) -> None:
        for name in changed:
            if name in values:
                os.environ[name] = values[name]
            else:
                os.environ.pop(name, None)

    write(saved)
    try:
        yield
    finally:
        write(later)


@contextlib.contextmanager
def _restore_context_variable(variable: ContextVar[Any], saved: Any) -> Iterator[None]:
    if variable.get(saved) is saved:
        yield
        return
    token = variable.set(saved)
    try:
        yield
    finally:
        variable.reset(token)


@contextlib.contextmanager
def _restore_text(stream: Any, saved: Any) -> Iterator[None]:
    """As with a list, text that has only grown may be a log, and both additions stay.

    A state begins with the text, how newlines are written, and the position.
    """
    if stream.closed or (later := stream.__getstate__()) == saved:
        yield
        return
    is_log = later[0].startswith(saved[0]) and all(len(it[0]) == it[2] for it in (saved, later))
    stream.__setstate__(saved)
    try:
        yield
    finally:
        if is_log and not stream.closed:
            text = stream.getvalue() + later[0][len(saved[0]) :]
            later = text, later[1], len(text), *later[3:]
        stream.__setstate__(later)


@contextlib.contextmanager
def _restore_variable(scope: Any, name: Any, saved: Any) -> Iterator[None]:
    if (later := scope.get(name, _UNSET)) is saved:
        yield
        return
    scope[name] = saved
    try:
        yield
    finally:
        if later is _UNSET:
            scope.pop(name, None)
        else:
            scope[name] = later
