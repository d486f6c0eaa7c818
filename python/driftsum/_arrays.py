"""Checks the caller's arrays, and describes them to the extension module by address."""

import math
import zlib
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING, Any, get_args

import numpy as np

from driftsum._errors import InvalidArgument
from driftsum._native import address_of
from driftsum._reference import Array, Op

if TYPE_CHECKING:
    from driftsum._native import Argument, Bytes, Call, Loan, Output

_NUMPY_TYPES = (
    *("float16", "float32", "float64"),
    *("int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"),
)
_TYPES = ("bfloat16", *_NUMPY_TYPES)
# Looked up on every call, and `dtype.name` is slow.
_NAMES = {np.dtype(name): name for name in _NUMPY_TYPES}
_OPS = get_args(Op)
_CARRIED = "driftsum's carried type"

BARRIER: "Call" = ("barrier", None, "uint8", (0, 0), (0, 0), ())


def reduction(name: str, out: Array | None, array: Array, op: Op, dtype: str | None) -> "Call":
    if op not in _OPS:
        raise InvalidArgument(f"{name}: op is {op!r}, but must be one of {', '.join(_OPS)}")
    source, target = _locate_both(name, out, array)
    dtype = dtype or _NAMES.get(array.dtype) or str(array.dtype)
    if dtype not in _TYPES:
        raise InvalidArgument(f"{name}: dtype {dtype} is unsupported. Use {', '.join(_TYPES)}")
    return name, op, dtype, source, target, (out, array)


def copy(name: str, out: Array | None, array: Array, argument: "Argument" = None) -> "Call":
    """A collective without arithmetic, which can carry any plain type as bytes."""
    source, target = _locate_both(name, out, array)
    dtype = _NAMES.get(array.dtype) or (array.itemsize, zlib.crc32(_describe(array.dtype).encode()))
    if metadata := array.dtype.metadata:
        dtype = metadata.get(_CARRIED, dtype)
    return name, argument, dtype, source, target, (out, array)


def bytes_of(name: str) -> np.dtype[np.uint8]:
    """`uint8` for the bytes of another library's type, whose `name` the ranks then compare."""
    return np.dtype(np.uint8, metadata={_CARRIED: (1, zlib.crc32(name.encode()))})


def _describe(dtype: np.dtype[Any]) -> str:
    """Says how a type's bytes are read, and nothing of how the type was made."""
    if dtype.subdtype:
        return f"{dtype.shape}{_describe(dtype.base)}"
    if dtype.fields is None:
        return str(dtype)
    return dtype.str + str([(name, _describe(it[0]), it[1]) for name, it in dtype.fields.items()])


def nothing_like(name: str, array: Array) -> Array:
    """The input of a rank that only receives, or the output of one that only sends."""
    _check(name, array)
    return np.empty(0, array.dtype)


def counts(name: str, array: Array, sizes: Sequence[int]) -> list[int]:
    """Converts counts of an array's rows into counts of the elements that `copy` sends it as."""
    _check(name, array)
    row = math.prod(array.shape[1:]) * (1 if array.dtype in _NAMES else array.itemsize)
    for size in sizes:
        if not isinstance(size, int | np.integer) or not 0 <= int(size) * row < 1 << 63:
            raise InvalidArgument(f"{name}: {size!r} is no number of rows")
    return [int(size) * row for size in sizes]


def locate(array: Array) -> "Bytes":
    return address_of(array), array.nbytes


def at_address(address: int, size: int, owner: object = None, *, read_only: bool = False) -> Array:
    """An array of bytes that lies in memory which NumPy didn't allocate."""
    return np.asarray(_Foreign(address, size, owner, read_only))


def owner(array: Array) -> object:
    """What `at_address` was given for the memory under `array`, or else None."""
    base: object = array
    while isinstance(base, np.ndarray):
        base = base.base
    return base.owner if isinstance(base, _Foreign) else None


class _Foreign:
    def __init__(self, address: int, size: int, owner: object, read_only: bool) -> None:
        self.owner = owner
        self.__array_interface__: dict[str, Any] = {
            "version": 3,
            "typestr": "|u1",
            "shape": (size,),
            "data": (address, read_only),
        }


def _wrap(loan: "Loan", dtype: np.dtype[Any], shape: tuple[int, ...]) -> Array:
    return at_address(*loan.locate(), loan, read_only=True).view(dtype).reshape(shape)


def _locate_both(name: str, out: Array | None, array: Array) -> "tuple[Bytes, Output]":
    """Without an `out`, the call borrows its result."""
    source = _check(name, array)
    if out is None:
        shape = array.shape if name in ("all_reduce", "broadcast") else (-1,)
        return source, partial(_wrap, dtype=array.dtype, shape=shape)
    target = source if out is array else _check(name, out)
    if not out.flags.writeable:
        raise InvalidArgument(f"{name}: the array for the result is read-only. Pass a copy")
    if out.dtype != array.dtype:
        raise InvalidArgument(f"{name}: out has dtype {out.dtype}, but the input {array.dtype}")
    return source, target


def _check(name: str, array: object) -> "Bytes":
    if not isinstance(array, np.ndarray):
        raise InvalidArgument(f"{name}: a {type(array).__name__} is unsupported. Use a NumPy array")
    if array.dtype.hasobject:
        raise InvalidArgument(f"{name}: dtype {array.dtype} is unsupported. Use plain numbers")
    if not array.flags.c_contiguous:
        raise InvalidArgument(f"{name}: the array is not contiguous. Use np.ascontiguousarray")
    return locate(array)
