"""PyTorch's operations, each built from the library's own."""

import functools
import itertools
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, ParamSpec

import torch
from torch import Tensor
from torch.distributed import ReduceOp

from driftsum import Op
from driftsum.torch._backend.channel import Channel, result_of
from driftsum.torch._backend.staging import unwrapped
from driftsum.torch._backend.task import Operation

_NATIVE: dict[str, Op] = {"SUM": "sum", "AVG": "avg", "MIN": "min", "MAX": "max"}
_FOLDED: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "PRODUCT": torch.mul,
    "BAND": torch.bitwise_and,
    "BOR": torch.bitwise_or,
    "BXOR": torch.bitwise_xor,
}

_Arguments = ParamSpec("_Arguments")


def _operation(function: Callable[_Arguments, Operation]) -> Callable[_Arguments, Operation]:
    """Takes the arguments as they are at the call.

    A generator's body runs later. By then the caller may have refilled a list, or have pointed a
    tensor at other memory with `tensor.data = ...`.
    """

    def snapshot(item: Any) -> Any:
        if isinstance(item, list | tuple):
            return [snapshot(it) for it in item]
        is_dense = isinstance(item, Tensor) and item.layout == torch.strided
        return unwrapped(item).data if is_dense else item

    @functools.wraps(function)
    def start(*args: _Arguments.args, **named: _Arguments.kwargs) -> Operation:
        return function(*snapshot(args), **{name: snapshot(it) for name, it in named.items()})

    return start


@_operation
def all_reduce(
    channel: Channel, tensors: Sequence[Tensor], op: ReduceOp, keep: bool = True
) -> Operation:
    """Reduces the tensors. Without `keep`, the result is not written back to them."""
    flat = _pack(tensors) if keep else _pack(tensors).clone()
    kind = op.op.name
    if kind in _FOLDED:
        rows = flat.new_empty(channel.size, flat.numel())
        wait = channel.all_gather(rows.view(-1), flat, None)
        yield
        wait()
        flat = functools.reduce(_FOLDED[kind], rows)
    else:
        flat, native = _native(flat, op)
        is_in_place = keep and flat.data_ptr() == tensors[0].data_ptr()
        out = flat if is_in_place else _borrowed_for(flat)
        wait = channel.all_reduce(flat, native, out)
        yield
        flat = _as_type(result_of(out, wait()), tensors[0].dtype)
    if keep:
        _unpack(flat, tensors)


@_operation
def average_members(channel: Channel, tensor: Tensor) -> Operation:
    tensor = torch.view_as_real(tensor) if tensor.is_complex() else tensor
    flat = _pack([tensor])
    wait = channel.all_reduce_members(flat, "avg")
    yield
    wait()
    _unpack(flat, [tensor])


def all_reduce_sparse(channel: Channel, tensor: Tensor, op: ReduceOp) -> Operation:
    if op.op.name != "SUM" or tensor.layout != torch.sparse_coo or tensor.is_cuda:
        raise NotImplementedError("driftsum reduces sparse tensors only by SUM, as COO, on the CPU")
    # A copy, since the caller may change the tensor after a timeout between these calls.
    mine = tensor.coalesce().clone()
    indices = _gather_uneven(channel, mine.indices().t())
    values = _gather_uneven(channel, mine.values())
    yield
    # Added rank by rank, so that every rank gets the same bits.
    parts = (
        torch.sparse_coo_tensor(index.t(), value, tensor.shape, check_invariants=True)
        for index, value in zip(indices(), values(), strict=True)
    )
    tensor.copy_(functools.reduce(lambda total, part: (total + part).coalesce(), parts))


@_operation
def reduce_scatter(
    channel: Channel, outputs: Sequence[Tensor], inputs: Sequence[Sequence[Tensor]], op: ReduceOp
) -> Operation:
    """`inputs` are, for each output, either a part for each rank or all parts in one tensor."""
    waits = []
    # Of several calls a later one may fail, and then no output must have been written.
    results = [_like(output) for output in outputs] if len(outputs) > 1 else outputs
    for output, parts in zip(results, inputs, strict=True):
        flat = _pack(parts)
        sizes = [part.numel() for part in parts]
        if len(parts) == 1:
            sizes = [output.numel()] * channel.size
        _require(output.dtype == flat.dtype, "reduce_scatter needs tensors of one type")
        _require(
            len(sizes) == channel.size
            and sum(sizes) == flat.numel()
            and sizes[channel.rank] == output.numel(),
            "reduce_scatter needs an input part for each rank, and an output as large as its own",
        )
        start = _reduce_scatter if len(set(sizes)) == 1 and op.op.name not in _FOLDED else _cut
        waits.append(start(channel, output, flat, sizes, op))
        next(waits[-1])
    yield
    for wait in waits:
        next(wait, None)
    for result, output in zip(results, outputs, strict=True):
        if result is not output:
            _unpack(result, [output])


def _reduce_scatter(
    channel: Channel, output: Tensor, flat: Tensor, sizes: list[int], op: ReduceOp
) -> Operation:
    flat, native = _native(flat, op)
    out = _room_for([output])
    wait = channel.reduce_scatter(_plain(out), flat, native)
    yield
    wait()
    _unpack(out, [output])


def _cut(
    channel: Channel, output: Tensor, flat: Tensor, sizes: list[int], op: ReduceOp
) -> Operation:
    whole = flat.clone()
    yield from all_reduce(channel, [whole], op)
    _unpack(whole.split(sizes)[channel.rank], [output])  # type: ignore[no-untyped-call]


@_operation
def all_gather(
    channel: Channel, outputs: Sequence[Sequence[Tensor]], inputs: Sequence[Tensor]
) -> Operation:
    """`outputs` are, for each input, either a tensor for each rank or one tensor for all."""
    # Of several calls a later one may fail, and then no output must have been written.
    waits = []
    for parts, tensor in zip(outputs, inputs, strict=True):
        flat, sizes = _pack([tensor]), None
        parts = parts if channel.in_order else _by_rank(channel, parts)
        if len(set(_sizes(parts))) <= 1:
            out = _room_for_all(channel, parts, flat)
        else:
            out, sizes = _room_for(parts), _sizes(parts)
            _require(
                len(sizes) == channel.size and sizes[channel.position] == flat.nbytes,
                "all_gather needs an output for each rank, and its own as large as the input",
            )
        if not _are_adjacent(parts):
            out = _borrowed_for(out)
        elif len(inputs) > 1:
            out = _like(out)
        wait = channel.all_gather(out, flat, sizes)
        waits.append((wait, out, parts))
    yield
    results = [(result_of(out, wait()), parts) for wait, out, parts in waits]
    for result, parts in results:
        _unpack(result, parts)


@_operation
def gather(channel: Channel, outputs: Sequence[Tensor], tensor: Tensor, root: int) -> Operation:
    """The root's `outputs` are either a tensor for each rank or one tensor for all."""
    flat = _pack([tensor])
    parts = _by_rank(channel, outputs) if channel.rank == root else [flat.new_empty(0)]
    out = _room_for_all(channel, parts, flat) if channel.rank == root else parts[0]
    wait = channel.gather(out, flat, root)
    yield
    wait()
    _unpack(out, parts)


@_operation
def broadcast(channel: Channel, tensors: Sequence[Tensor], root: int) -> Operation:
    flat = _pack(tensors) if channel.rank == root else _room_for(tensors)
    wait = channel.broadcast(flat, root)
    yield
    wait()
    if channel.rank != root:
        _unpack(flat, tensors)


@_operation
def scatter(channel: Channel, output: Tensor, parts: Sequence[Tensor], root: int) -> Operation:
    out, whole = _room_for([output]), None
    if channel.rank == root:
        _require(
            _sizes(parts) == [output.nbytes] * channel.size,
            "scatter needs a part for each rank, as large as the output",
        )
        whole = _pack(channel.arranged(parts))
    wait = channel.scatter(out, whole, root)
    yield
    wait()
    _unpack(out, [output])


@_operation
def all_to_all(channel: Channel, outputs: Sequence[Tensor], inputs: Sequence[Tensor]) -> Operation:
    """Always passes sizes, since no rank can tell whether the others' parts are equal."""
    _require(len(outputs) == len(inputs) == channel.size, "all_to_all needs a part for each rank")
    _check([*outputs, *inputs])
    outputs, inputs = channel.arranged(outputs), channel.arranged(inputs)
    out = _room_for(outputs)
    wait = channel.all_to_all(out, _pack(inputs), _sizes(outputs), _sizes(inputs))
    yield
    wait()
    _unpack(out, outputs)


@_operation
def send(
    channel: Channel, tensors: Sequence[Tensor], destination: int, tag: int, awaited: Future[None]
) -> Operation:
    wait = channel.send(_pack(tensors), destination, tag, awaited)
    yield
    wait()


@_operation
def recv(
    channel: Channel, tensors: Sequence[Tensor], source: int, tag: int, awaited: Future[None]
) -> Operation:
    flat = _room_for(tensors)
    wait = channel.recv(flat, source, tag, awaited)
    yield
    wait()
    _unpack(flat, tensors)


def barrier(channel: Channel) -> Operation:
    wait = channel.barrier()
    yield
    wait()


def leave_out(stand_in: Callable[[], None]) -> Operation:
    """Takes the place of a collective that the rest of the job made long ago."""
    yield
    stand_in()


def _gather_uneven(channel: Channel, tensor: Tensor) -> Callable[[], list[Tensor]]:
    """Gathers tensors whose first dimensions differ, and which only their own ranks know."""
    lengths = torch.empty(channel.size, dtype=torch.int64)
    list(all_gather(channel, [[lengths]], [torch.tensor([len(tensor)])]))
    parts = [tensor.new_empty(length, *tensor.shape[1:]) for length in lengths.tolist()]
    operation = all_gather(channel, [parts], [tensor])
    next(operation)

    def wait() -> list[Tensor]:
        next(operation, None)
        return parts

    return wait


def _native(flat: Tensor, op: ReduceOp) -> tuple[Tensor, Op]:
    """The same reduction in the library's terms."""
    kind = op.op.name
    if kind == "PREMUL_SUM" and _plain(flat).is_floating_point():
        # Not `op.factor`, which older versions of PyTorch lack.
        return _plain((flat * op.__getstate__()[1]).to(flat.dtype)), "sum"  # type: ignore[index]
    is_meaningless = (flat.dtype == torch.bool and kind == "AVG") or (
        flat.is_complex() and kind in ("MIN", "MAX")
    )
    if kind not in _NATIVE or is_meaningless:
        raise NotImplementedError(f"driftsum has no ReduceOp.{kind} for {flat.dtype}")
    if flat.dtype == torch.bool:
        return _plain(flat), "min" if kind == "MIN" else "max"
    return _plain(flat), _NATIVE[kind]


def _plain(flat: Tensor) -> Tensor:
    """The same bytes, as a type that the library knows."""
    if flat.is_complex():
        return _as_type(flat, flat.dtype.to_real())
    return _as_type(flat, torch.uint8) if flat.dtype == torch.bool else flat


def _as_type(flat: Tensor, dtype: torch.dtype) -> Tensor:
    # A tensor of one element, or of none, counts as contiguous whatever its stride.
    return flat if flat.dtype == dtype else flat.as_strided((flat.numel(),), (1,)).view(dtype)


def _pack(tensors: Sequence[Tensor]) -> Tensor:
    """The tensors end to end; a view, where that is possible."""
    _check(tensors)
    flats = [tensor.data.resolve_conj().resolve_neg().contiguous().view(-1) for tensor in tensors]
    if not _are_adjacent(flats):
        return torch.cat(flats)
    return (
        flats[0].as_strided((sum(flat.numel() for flat in flats),), (1,)) if flats[1:] else flats[0]
    )


def _room_for(tensors: Sequence[Tensor]) -> Tensor:
    """Like `_pack`, for tensors whose contents don't matter."""
    _check(tensors)
    if _are_adjacent(tensors):
        return _pack(tensors)
    return tensors[0].new_empty(sum(tensor.numel() for tensor in tensors))


def _like(tensor: Tensor) -> Tensor:
    """Flat room for as many elements, in memory of its own."""
    _check([tensor])
    return tensor.new_empty(tensor.numel())


def _borrowed_for(temporary: Tensor) -> Tensor:
    """The output for a result that would only pass through `temporary` on its way to the caller.

    A GPU can't read the agent's memory, so its results need the copy.
    """
    is_lent = temporary.is_cpu and temporary.numel() > 0
    return torch.empty_like(temporary, device="meta") if is_lent else temporary


def _room_for_all(channel: Channel, parts: Sequence[Tensor], flat: Tensor) -> Tensor:
    """Room for a tensor like `flat` from each rank."""
    out = _room_for(parts)
    _require(out.dtype == flat.dtype, "a gather needs tensors of one type")
    _require(
        out.numel() == channel.size * flat.numel() and len(set(_sizes(parts))) == 1,
        f"this gather needs room for {flat.numel()} elements from each rank",
    )
    return out


def _by_rank(channel: Channel, parts: Sequence[Tensor]) -> list[Tensor]:
    """A tensor for each rank, arranged for the channel."""
    if len(parts) == 1 and channel.size > 1:
        whole = parts[0].view(-1) if parts[0].is_contiguous() else parts[0]
        parts = whole.tensor_split(channel.size)
    _require(len(parts) == channel.size, "gather needs an output for each rank")
    return channel.arranged(parts)


def _are_adjacent(tensors: Sequence[Tensor]) -> bool:
    """Whether they lie end to end already, as the pieces of a `split` do."""
    return all(tensor.is_contiguous() for tensor in tensors) and all(
        one.untyped_storage().data_ptr() == other.untyped_storage().data_ptr()
        and one.storage_offset() + one.numel() == other.storage_offset()
        for one, other in itertools.pairwise(tensors)
    )


def _sizes(tensors: Sequence[Tensor]) -> list[int]:
    return [tensor.nbytes for tensor in tensors]


def _unpack(flat: Tensor, tensors: Sequence[Tensor]) -> None:
    parts = flat.split([tensor.numel() for tensor in tensors])  # type: ignore[no-untyped-call]
    for tensor, part in zip(tensors, parts, strict=True):
        if part.data_ptr() != tensor.data_ptr():
            # Through `data`, since autograd doesn't count a collective's writes with any backend.
            tensor.data.copy_(part.view(tensor.shape))


def _check(tensors: Sequence[Tensor]) -> None:
    if any(tensor.layout != torch.strided for tensor in tensors):
        raise NotImplementedError("driftsum takes sparse tensors only in all_reduce")
    _require(len({tensor.dtype for tensor in tensors}) == 1, "a call needs tensors of one type")


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)
