"""PyTorch's operations, each built from the library's five.

Those that the library lacks (gather, scatter, reduce and all-to-all) give every rank all the data,
of which it keeps its part. That is exact, but moves more bytes than they need.
"""

import functools
from collections.abc import Callable, Sequence

import torch
from torch import Tensor
from torch.distributed import ReduceOp

from driftsum import Op
from driftsum.torch._channel import Channel
from driftsum.torch._work import Operation

_NATIVE: dict[str, Op] = {"SUM": "sum", "AVG": "avg", "MIN": "min", "MAX": "max"}
_FOLDED: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "PRODUCT": torch.mul,
    "BAND": torch.bitwise_and,
    "BOR": torch.bitwise_or,
    "BXOR": torch.bitwise_xor,
}


def all_reduce(
    channel: Channel, tensors: Sequence[Tensor], op: ReduceOp, keep: bool = True
) -> Operation:
    """Without `keep`, the tensors stay as they are."""
    flat = _pack(tensors) if keep else _pack(tensors).clone()
    kind = op.op.name
    if kind in _FOLDED:
        rows = flat.new_empty(channel.size, flat.numel())
        wait = channel.all_gather(rows.view(-1), flat)
        yield
        wait()
        flat = functools.reduce(_FOLDED[kind], rows)
    else:
        flat, native = _native(flat, op)
        wait = channel.all_reduce(flat, native)
        yield
        wait()
    if keep:
        _unpack(flat, tensors)


def average_members(channel: Channel, tensor: Tensor) -> Operation:
    flat = _pack([tensor])
    wait = channel.all_reduce_members(flat, "avg")
    yield
    wait()
    _unpack(flat, [tensor])


def all_reduce_sparse(channel: Channel, tensor: Tensor, op: ReduceOp) -> Operation:
    if op.op.name != "SUM" or tensor.layout != torch.sparse_coo or tensor.is_cuda:
        raise NotImplementedError("driftsum reduces sparse tensors only by SUM, as COO, on the CPU")
    mine = tensor.coalesce()
    indices = _gather_uneven(channel, mine.indices().t())
    values = _gather_uneven(channel, mine.values())
    yield
    # Added rank by rank, so that every rank gets the same bits.
    parts = (
        torch.sparse_coo_tensor(index.t(), value, tensor.shape, check_invariants=True)
        for index, value in zip(indices(), values(), strict=True)
    )
    tensor.copy_(functools.reduce(lambda total, part: (total + part).coalesce(), parts))


def reduce_scatter(
    channel: Channel, outputs: Sequence[Tensor], inputs: Sequence[Sequence[Tensor]], op: ReduceOp
) -> Operation:
    """`inputs` are, for each output, either a part for each rank or all parts in one tensor."""
    waits = []
    for output, parts in zip(outputs, inputs, strict=True):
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


def _reduce_scatter(
    channel: Channel, output: Tensor, flat: Tensor, sizes: list[int], op: ReduceOp
) -> Operation:
    flat, native = _native(flat, op)
    out = _room_for([output]).view(flat.dtype)
    wait = channel.reduce_scatter(out, flat, native)
    yield
    wait()
    _unpack(out, [output])


def _cut(
    channel: Channel, output: Tensor, flat: Tensor, sizes: list[int], op: ReduceOp
) -> Operation:
    whole = flat.clone()
    yield from all_reduce(channel, [whole], op)
    _unpack(whole.split(sizes)[channel.rank], [output])  # type: ignore[no-untyped-call]


def all_gather(
    channel: Channel, outputs: Sequence[Sequence[Tensor]], inputs: Sequence[Tensor]
) -> Operation:
    """`outputs` are, for each input: a tensor for each rank, one tensor for all, or none."""
    waits = []
    for parts, tensor in zip(outputs, inputs, strict=True):
        flat = _pack([tensor])
        out = _room_for(parts) if parts else flat.new_empty(channel.size * flat.numel())
        _require(out.dtype == flat.dtype, "all_gather needs tensors of one type")
        _require(
            out.numel() == channel.size * flat.numel()
            and len({part.numel() for part in parts}) <= 1,
            f"driftsum's all_gather needs room for {flat.numel()} elements from each rank",
        )
        waits.append((channel.all_gather(out, flat), out, parts))
    yield
    for wait, out, parts in waits:
        wait()
        if parts:
            _unpack(out, parts)


def broadcast(channel: Channel, tensors: Sequence[Tensor], root: int) -> Operation:
    flat = _pack(tensors) if channel.rank == root else _room_for(tensors)
    wait = channel.broadcast(flat, root)
    yield
    wait()
    _unpack(flat, tensors)


def scatter(channel: Channel, output: Tensor, parts: Sequence[Tensor], root: int) -> Operation:
    size = channel.size * output.numel()
    whole = _pack(parts) if channel.rank == root else output.new_empty(size)
    _require(whole.numel() == size, "scatter needs a part for each rank, as large as the output")
    yield from broadcast(channel, [whole], root)
    _unpack(whole.view(channel.size, output.numel())[channel.rank], [output])


def all_to_all(channel: Channel, outputs: Sequence[Tensor], inputs: Sequence[Tensor]) -> Operation:
    _require(len(outputs) == len(inputs) == channel.size, "all_to_all needs a part for each rank")
    sizes = torch.empty(channel.size, channel.size, dtype=torch.int64)
    channel.all_gather(sizes.view(-1), torch.tensor([part.numel() for part in inputs]))()
    everything = _gather_uneven(channel, _pack(inputs), sizes.sum(dim=1).tolist())
    yield
    for output, sent, row in zip(outputs, everything(), sizes.tolist(), strict=True):
        part = sent.split(row)[channel.rank]  # type: ignore[no-untyped-call]
        _require(part.numel() == output.numel(), "all_to_all's split sizes differ between ranks")
        _unpack(part, [output])


def barrier(channel: Channel, wait_for_earlier: Callable[[], object]) -> Operation:
    """As with Gloo, the outputs of earlier operations are in place when it completes."""
    wait = channel.barrier()
    yield
    wait()
    wait_for_earlier()


def _gather_uneven(
    channel: Channel, tensor: Tensor, lengths: list[int] | None = None
) -> Callable[[], list[Tensor]]:
    """Gathers tensors whose first dimensions differ."""
    if lengths is None:
        gathered = torch.empty(channel.size, dtype=torch.int64)
        channel.all_gather(gathered, torch.tensor([len(tensor)]))()
        lengths = gathered.tolist()
    padded = tensor.new_zeros(max(lengths), *tensor.shape[1:])
    padded[: len(tensor)] = tensor
    rows = tensor.new_empty(channel.size, *padded.shape)
    wait = channel.all_gather(rows.view(-1), padded.view(-1))

    def parts() -> list[Tensor]:
        wait()
        return [row[:length] for row, length in zip(rows, lengths, strict=True)]

    return parts


def _native(flat: Tensor, op: ReduceOp) -> tuple[Tensor, Op]:
    """The same reduction in the library's terms."""
    kind = op.op.name
    if kind == "PREMUL_SUM":
        # Not `op.factor`, which older versions of PyTorch lack.
        return flat * op.__getstate__()[1], "sum"  # type: ignore[index]
    if kind not in _NATIVE or (flat.dtype == torch.bool and kind == "AVG"):
        raise NotImplementedError(f"driftsum has no ReduceOp.{kind} for {flat.dtype}")
    if flat.dtype == torch.bool:
        return flat.view(torch.uint8), "min" if kind == "MIN" else "max"
    return flat, _NATIVE[kind]


def _pack(tensors: Sequence[Tensor]) -> Tensor:
    """The tensors end to end; a view, where that is possible."""
    _check(tensors)
    flats = [tensor.data.resolve_conj().resolve_neg().contiguous().view(-1) for tensor in tensors]
    return flats[0] if len(flats) == 1 else torch.cat(flats)


def _room_for(tensors: Sequence[Tensor]) -> Tensor:
    """Like `_pack`, for tensors whose contents don't matter."""
    _check(tensors)
    if len(tensors) == 1 and tensors[0].is_contiguous():
        return _pack(tensors)
    return tensors[0].new_empty(sum(tensor.numel() for tensor in tensors))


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
