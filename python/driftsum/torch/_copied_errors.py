"""An exception as plain data, which a heal can carry, and another process can raise again."""

import contextlib
import copy
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_map_only

Description = tuple[list[str], tuple[Any, ...], dict[str, Any]]
"""The names of its class and of that one's bases, its arguments, and its attributes."""

_PLAIN = (type(None), bool, int, float, str, np.float32, np.float64, np.int32, np.int64)
# A description lasts, and must not keep the memory for lack of which the body may have failed.
_MAX_TENSOR_BYTES = 1 << 16


def describe(error: Exception) -> Description | None:
    """An argument that isn't plain data gives way to its type's name. Such an attribute is lost.

    None if no copy can be made even so, as of an `ExceptionGroup`.
    """
    with contextlib.suppress(Exception):
        arguments = tuple(it if _is_plain(it) else f"<{type(it).__name__}>" for it in error.args)
        attributes = {name: it for name, it in vars(error).items() if _is_plain(it)}
        description: Description = _copy(
            ([*map(_name, type(error).__mro__)], arguments, attributes)
        )
        rebuild(description)
        return description
    return None


def rebuild(description: Description) -> Exception:
    """If this process lacks the class, it takes the nearest base. It imports nothing."""
    names, arguments, attributes = copy.deepcopy(description)
    known = {_name(it): it for it in _with_subclasses(Exception)}
    kind = next(known[name] for name in names if name in known)
    # Its `__init__` may take other arguments than it keeps.
    error = kind.__new__(kind, *arguments)
    error.args = arguments
    vars(error).update(attributes)
    return error


def _name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"


def _with_subclasses(kind: type[Exception]) -> Iterator[type[Exception]]:
    yield kind
    for it in type.__subclasses__(kind):
        yield from _with_subclasses(it)


def _is_plain(item: Any, depth: int = 4) -> bool:
    if depth and type(item) in (tuple, list, dict):
        parts = [*item, *item.values()] if type(item) is dict else item
        return all(_is_plain(it, depth - 1) for it in parts)
    if type(item) is torch.Tensor:
        is_dense = item.layout == torch.strided and not (item.is_meta or item.is_quantized)
        return is_dense and item.nbytes <= _MAX_TENSOR_BYTES
    return type(item) in _PLAIN


def _copy(item: Any) -> Any:
    return tree_map_only(torch.Tensor, lambda it: it.detach().clone(), item)
