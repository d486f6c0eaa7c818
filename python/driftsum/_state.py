"""Carries what `save` returns to a newcomer's `load`, in the same shape.

The first part is a description in JSON. Nothing is pickled, so a snapshot can't run code.
"""

import ast
import json
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.lib import format as npy

from driftsum import _arrays
from driftsum._errors import InvalidArgument
from driftsum._reference import Array

if TYPE_CHECKING:
    from driftsum._native import Bytes


def pack(state: Any) -> "list[tuple[Bytes, object]]":
    many = isinstance(state, list | tuple)
    items = list(state) if many else [state]
    arrays = [_contiguous(item) for item in items]
    kinds = [
        [repr(npy.dtype_to_descr(item.dtype)), item.shape] if _is_array(item) else None
        for item in items
    ]
    header = np.frombuffer(json.dumps({"many": many, "kinds": kinds}).encode(), np.uint8)
    return [(_arrays.locate(array), array) for array in (header, *arrays)]


def unpack(parts: "list[Bytes]") -> Any:
    """Copies, since the parts go back to the agent, and `load` may well keep what it gets."""
    header, *arrays = (_arrays.at_address(*part) for part in parts)
    described = json.loads(header.tobytes())
    items = [_restore(array, kind) for array, kind in zip(arrays, described["kinds"], strict=True)]
    return items if described["many"] else items[0]


def _is_array(item: object) -> bool:
    return isinstance(item, np.ndarray | np.generic)


def _contiguous(item: Any) -> Array:
    if _is_array(item) and not item.dtype.hasobject:
        return np.ascontiguousarray(item)
    if not _is_array(item):
        try:
            view = memoryview(item)
            return np.frombuffer(view if view.c_contiguous else view.tobytes(), np.uint8)
        except TypeError:
            pass
    raise InvalidArgument(
        f"save() gave a {type(item).__name__} that is no plain buffer. Return bytes, a NumPy array "
        "of numbers, or a list of those"
    )


def _restore(array: Array, kind: list[Any] | None) -> bytes | Array:
    if kind is None:
        return array.tobytes()
    dtype = npy.descr_to_dtype(ast.literal_eval(kind[0]))
    return np.frombuffer(array, dtype).reshape(kind[1]).copy()
