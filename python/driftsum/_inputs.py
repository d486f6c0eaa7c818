"""Tells whether anything that an `update` can reach has changed since the vote.

A snapshot puts back only what can safely be turned back. This is the check behind it, and so errs
the other way: it looks into every kind of object, whether `update` would read it or not.
"""

import contextlib
import gc
import hashlib
import io
import itertools
import operator
import sys
import threading
import weakref
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from pathlib import PurePath
from types import CodeType, FrameType, FunctionType, GeneratorType, MemberDescriptorType, ModuleType
from typing import Any

import numpy as np

from driftsum import _arrays

# These lead nowhere, and a log may hold millions.
LEAVES = {type(None), bool, int, float, str, bytes}
# Their objects change by themselves, or carry output away. A deterministic `update` reads none.
_IGNORED_PACKAGES = {
    *("driftsum", "io", "_io", "logging", "socket", "threading", "_thread"),
    *("tqdm", "tensorboard", "tensorboardX", "wandb"),
}
# Never the program's own code, even if they run from a checkout of their sources.
_LIBRARIES = {"torch", "numpy", "driftsum"}
_UNSET = object()
# Of those packages, but they hold data.
_HOLDERS = threading.local, io.BytesIO, io.StringIO
# Their iterators keep their places in native memory, and asking runs no code of the program.
_NATIVE_MODULES = "builtins", "itertools", "_collections", "collections"
_LIST_ITERATOR: Any = type(iter([]))
_AT_ITS_LAST_ITEM = object()
# These bases have no method that reads an attribute by itself.
_PASSIVE_BASES = {
    "object",
    "ABC",
    "Generic",
    "Protocol",
    "SimpleNamespace",
    "Namespace",
    "_AttributeHolder",
}
# Code that uses one of these may read an attribute without naming it.
_REFLECTION = {"getattr", "vars", "__dict__", "asdict", "astuple", "attrgetter", "globals"}


class Inputs:
    """All that `roots` lead to: by the names in the program's code, and whole inside libraries.

    It can't see a library's global variables, memory that native code keeps to itself, or a write
    to a GPU's tensor that PyTorch doesn't count.
    """

    def __init__(self, *roots: object) -> None:
        self._roots, self._names = roots, set[str]()
        # A program may be installed like a library. Its `update` says which package it is.
        modules = (getattr(getattr(it, "func", it), "__module__", None) for it in roots)
        self._own = {_package(name) for name in modules} - _LIBRARIES
        # A function that is found late may name attributes of an object that was passed early.
        known = -1
        while known < len(self._names):
            known = len(self._names)
            self._found = self._walk()
        self._contents = self._read_contents()

    def _read_contents(self) -> list[object]:
        return [_contents(item) for item, _ in self._found.values()]

    def tensors(self) -> list[Any]:
        return [item for item, _ in self._found.values() if _is_tensor(item)]

    def instances(self, *kinds: type) -> list[Any]:
        return [item for item, _ in self._found.values() if issubclass(type(item), kinds)]

    def includes(self, name: str, value: Any) -> bool:
        """Whether a variable or attribute of this name and value may be among them."""
        if type(value) in LEAVES:
            functions = self.instances(FunctionType)
            return name in self._names or any(name in it.__code__.co_freevars for it in functions)
        return id(value) in self._found and not issubclass(type(value), ModuleType)

    def has_a_name_with(self, words: set[str]) -> bool:
        """Whether the program's code among them uses a name that has one of these words."""
        return any(words.intersection(name.split("_")) for name in self._names)

    def moved_iterators(self) -> list[Any]:
        """Those that have moved, and whose places would show it if they were asked for more."""
        return [
            item
            for (item, _), before in zip(self._found.values(), self._contents, strict=True)
            if _is_native_iterator(item) and type(item) is not GeneratorType
            if _contents(item) != before and place(item) != 0
        ]

    def first_change(self, spared: Iterable[Any] = ()) -> str | None:
        """The name of the type of an object that has changed, if one has.

        The iterators in `spared` may have moved.
        """
        may_move = set(map(id, spared))
        for (item, before), contents in zip(self._found.values(), self._contents, strict=True):
            # One with no item left drops its list when it is asked for more, which changes nothing.
            if type(item) is _LIST_ITERATOR and contents == 0 == _contents(item):
                continue
            now = self._children(item)
            is_same = len(now) == len(before) and all(map(_is_same, now, before))
            if not is_same or (id(item) not in may_move and _contents(item) != contents):
                return type(item).__name__
        return None

    def _walk(self) -> dict[int, tuple[Any, list[Any]]]:
        """By id, each object and its children."""
        found: dict[int, tuple[Any, list[Any]]] = {}
        waiting = list(self._roots)
        while waiting:
            if id(item := waiting.pop()) not in found:
                found[id(item)] = item, (children := self._children(item))
                waiting += [it for it in children if type(it) not in LEAVES]
        return found

    def _children(self, item: Any) -> list[Any]:
        return [None if _is_ignored(it) else it for it in self._all_children(item)]

    def _all_children(self, item: Any) -> Iterator[Any]:
        kind = type(item)
        if kind in (list, tuple, dict):
            yield from _items(item)
        elif kind is FunctionType:
            yield from (*(item.__closure__ or ()), item.__defaults__, item.__kwdefaults__)
            if self._is_own(item.__globals__):
                self._names.update(names := set(names_in(item.__code__)))
                yield from _entries(item.__globals__, None if "globals" in names else names)
                yield from _entries(vars(item), self._names)
        elif issubclass(kind, ModuleType):
            yield from _entries(vars(item), self._names) if self._is_own(vars(item)) else ()
        elif issubclass(kind, type):
            for base in filter(self._is_own_class, item.__mro__):
                # An operator calls its method without naming it.
                special = (name for name, it in vars(base).items() if _is_operator(name, it))
                yield from _entries(vars(base), {*self._names, *special})
        elif issubclass(kind, weakref.ref):
            yield item()
        # A path never changes, but fills its caches as it is used.
        elif not _is_ignored(item) and not issubclass(kind, PurePath):
            yield kind
            yield from _items(item)
            yield from _entries(_attributes(item), self._readable_names(kind))

    def _readable_names(self, kind: type) -> set[str] | None:
        """None stands for all names: a library's methods may read any attribute."""
        bases = [it for it in kind.__mro__ if it.__name__ not in _PASSIVE_BASES]
        is_plain = all(map(self._is_own_class, bases))
        return self._names if is_plain and not self._names & _REFLECTION else None

    def _is_own_class(self, kind: type) -> bool:
        module = sys.modules.get(kind.__module__)
        return module is None or self._is_own(vars(module))

    def _is_own(self, scope: dict[str, Any]) -> bool:
        package, file = _package(scope.get("__name__")), scope.get("__file__") or ""
        if package in _LIBRARIES or package in sys.stdlib_module_names:
            return False
        return package in self._own or "-packages/" not in file


class Reach(Inputs):
    """Only finds objects. It reads no contents and no `grad`, so another thread may be training.

    Once it has followed `limit` references, it raises `OverflowError`.
    """

    def __init__(self, root: object, limit: int) -> None:
        self._steps_left = limit
        super().__init__(root)

    def _read_contents(self) -> list[object]:
        return []

    def _children(self, item: Any) -> list[Any]:
        found = _attributes(item).values() if _is_tensor(item) else self._all_children(item)
        children = list(itertools.islice(found, self._steps_left))
        self._steps_left -= len(children)
        if not self._steps_left:
            raise OverflowError("the root leads to too many objects")
        # Most objects of a model are empty tables of hooks.
        children = [it for it in children if type(it) not in (dict, OrderedDict, set) or it]
        return [it for it in children if type(it) not in LEAVES and not _is_ignored(it)]


def fingerprints(state: Any, path: tuple[Any, ...] = ()) -> Iterator[tuple[object, object]]:
    """For each leaf of what a `save` has returned: the keys that lead to it, and its digest."""
    if isinstance(state, dict | list | tuple):
        for key, child in state.items() if isinstance(state, dict) else enumerate(state):
            yield from fingerprints(child, (*path, key))
    else:
        yield path, _contents(state) or repr(state)


def names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from names_in(constant)


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _is_ignored(item: Any) -> bool:
    kind = type(item)
    if kind is FrameType or kind is CodeType:
        return True
    if kind in LEAVES or kind in (list, tuple, dict, *_HOLDERS):
        return False
    # A call's report and handle lead to its result.
    if _package(kind.__module__) == "driftsum" and kind.__name__ in ("Report", "Handle"):
        return False
    # That of Cython's metaclass is no string.
    module = str(kind.__module__)
    return _package(module) in _IGNORED_PACKAGES or ".tensorboard." in module


def _is_operator(name: str, value: object) -> bool:
    """Not those that `dataclass` writes: they name every field, and would make each an input."""
    if type(value) is not FunctionType or not name.startswith("__"):
        return False
    is_generated = value.__code__.co_filename == "<string>" or name == "__replace__"
    return not is_generated and name not in ("__init__", "__repr__", "__annotate_func__")


def _is_tensor(item: Any) -> bool:
    return issubclass(type(item), getattr(sys.modules.get("torch"), "Tensor", ()))


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (type(a) is type(b) and type(a) in LEAVES and repr(a) == repr(b))


def _entries(scope: Any, names: Iterable[str] | None) -> Iterator[Any]:
    for name in sorted(scope.keys() if names is None else scope.keys() & names, key=str):
        yield from (name, scope[name])


def _attributes(item: Any) -> dict[str, Any]:
    kind = type(item)
    if issubclass(kind, threading.local):
        return dict(vars(item))
    attributes = dict(object.__getattribute__(item, "__dict__")) if kind.__dictoffset__ else {}
    for base in kind.__mro__:
        for name, slot in vars(base).items() if "__slots__" in vars(base) else ():
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    attributes[name] = slot.__get__(item)
    return attributes


def _items(item: Any) -> list[Any]:
    """What an object holds other than by its attributes."""
    kind: Any = type(item)
    if issubclass(kind, dict):
        return [it for pair in list(dict.items(item)) for it in pair]
    if issubclass(kind, set):
        return sorted(set.__iter__(item), key=id)
    for base in list, tuple, deque:
        # A subclass's own `__iter__` may shuffle, or never end.
        if issubclass(kind, base):
            return list(base.__iter__(item))
    if issubclass(kind, np.ndarray):
        return list(np.asarray(item).flat) if item.dtype == object else []
    if _is_tensor(item):
        return [item.requires_grad, item.grad if item.is_leaf else None]
    if kind is GeneratorType:
        # Its frame is an object, and so among these, only once somebody has asked for it.
        return [it for it in gc.get_referents(item) if type(it) is not FrameType]
    if kind is ContextVar:
        return [item.get(_UNSET), *gc.get_referents(item)]
    if kind.__module__ == "functools" and hasattr(kind, "func"):
        return [item.func, item.args, item.keywords]
    return [] if kind.__dictoffset__ or hasattr(kind, "__slots__") else gc.get_referents(item)


def _contents(item: Any) -> object:
    """Something small that differs if an object's bytes do, or an iterator's place."""
    if _is_native_iterator(item):
        # With no item left, it gives the same whether or not it has said so yet.
        return 0 if (now := place(item)) is _AT_ITS_LAST_ITEM else now
    if type(item) is io.StringIO:
        return None if item.closed else (item.getvalue(), item.tell())
    if _is_tensor(item):
        # A lazy layer's parameter has no contents yet, and raises if asked for them.
        if sys.modules["torch"].nn.parameter.is_lazy(item):
            return None
        if item.is_cpu and (parts := _sparse_parts(item)):
            return [_contents(it) for it in parts]
        if item.is_cpu and _has_storage(item):
            storage = item.untyped_storage()
            return _contents(_arrays.at_address(storage.data_ptr(), storage.nbytes(), storage))
        # To read a GPU's memory could wait for ever, behind a kernel that is stuck.
        return None if item.is_inference() else item._version
    if issubclass(type(item), np.ndarray):
        is_fixed_file = isinstance(item, np.memmap) and not item.flags.writeable
        if item.dtype.hasobject or is_fixed_file or not item.nbytes:
            return None
        item = np.asarray(item).ravel("K").view(np.uint8)
    try:
        view = memoryview(item.getvalue() if type(item) is io.BytesIO else item)
    except (TypeError, ValueError, BufferError):
        return None
    with view:
        data = view if view.c_contiguous else view.tobytes()
        return hashlib.sha1(data, usedforsecurity=False).digest()


def _is_native_iterator(item: Any) -> bool:
    """A seed of NumPy's counts as one, of the seeds that it spawns."""
    if type(item) is np.random.SeedSequence:
        return True
    return type(item).__module__ in _NATIVE_MODULES and hasattr(type(item), "__next__")


def place(iterator: Any) -> object:
    """As much as one of Python's own iterators shows of how far it has come."""
    if type(iterator) is GeneratorType:
        return iterator.gi_frame and iterator.gi_frame.f_lasti
    if type(iterator) in (itertools.count, np.random.SeedSequence):
        return repr(iterator)
    # After its last item it has none left, but its pickle changes once it has been asked for more.
    if type(iterator) is _LIST_ITERATOR and not operator.length_hint(iterator):
        return _AT_ITS_LAST_ITEM if len(iterator.__reduce__()) > 2 else 0
    # One over a range may have more left than a length can say.
    with contextlib.suppress(OverflowError):
        return operator.length_hint(iterator)
    return None


def _sparse_parts(tensor: Any) -> list[Any]:
    """The dense tensors that a sparse one is made of."""
    layout = str(tensor.layout).removeprefix("torch.sparse_")
    if layout == "coo":
        return [tensor._indices(), tensor._values()]
    if layout in ("csr", "bsr"):
        return [tensor.crow_indices(), tensor.col_indices(), tensor.detach().values()]
    if layout in ("csc", "bsc"):
        return [tensor.ccol_indices(), tensor.row_indices(), tensor.detach().values()]
    return []


def _has_storage(tensor: Any) -> bool:
    """Sparse tensors have none, and neither do those that wrap another, such as a `DTensor`."""
    try:
        # A wrapper's own `data_ptr` is its offset, so only the storage's tells.
        storage = tensor.untyped_storage()
        return bool(tensor.data_ptr() and storage.data_ptr() and storage.nbytes())
    except RuntimeError:
        return False
