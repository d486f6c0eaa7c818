"""PyTorch's operations, each built from the library's calls.

A result goes straight to its tensors if they lie end to end on the CPU. Any other is borrowed from
the agent, and copied to them from there.
"""

import functools
import itertools
from collections.abc import Callable, Sequence

import torch
from torch import Tensor
from torch.distributed import ReduceOp

from driftsum import Op, Report
from driftsum.torch._backend.channel import NOTHING, Channel, Operation

Tensors = Sequence[Tensor]

_NATIVE: dict[str, Op] = {"SUM": "sum", "AVG": "avg", "MIN": "min", "MAX": "max"}
FOLDED: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "PRODUCT": torch.mul,
    "BAND": torch.bitwise_and,
    "BOR": torch.bitwise_or,
    "BXOR": torch.bitwise_xor,
}
# An enumerator's own `name` takes microseconds.
_KINDS = {kind: name for name, kind in ReduceOp.RedOpType.__members__.items()}


def kind_of(op: ReduceOp) -> str:
    return _KINDS[op.op]


def taken(tensors: Tensors) -> list[Tensor]:
    """The arguments as they are at the call, each with memory of its own.

    By the time that an operation ends, the caller may have refilled its list, or have pointed a
    tensor at other memory with `tensor.data = ...`. Autograd doesn't count writes through `data`,
    as it doesn't count those of any other backend.
    """
    return [(it if type(it) is Tensor else _unwrapped(it)).data for it in tensors]


def all_reduce(channel: Channel, tensors: Tensors, op: ReduceOp, keep: bool = True) -> Operation:
    """Reduces the tensors. Without `keep`, the result is not written back to them."""
    data, kind = _pack(tensors), kind_of(op)
    if kind in FOLDED:
        (report,) = yield [channel.all_gather(None, data, None)]
        if keep:
            rows = _result(report, data.dtype).view(channel.size, data.numel())
            _unpack(functools.reduce(FOLDED[kind], rows), tensors)
        return
    out = data if keep and data.is_cpu and data.data_ptr() == tensors[0].data_ptr() else None
    report = yield from channel.all_reduce(out, *_native(data, op, kind))
    if keep and out is None:
        _deliver(report, tensors)


def average_members(channel: Channel, tensors: Tensors) -> Operation:
    (report,) = yield [channel.all_reduce_members(_room_in(tensors), _pack(tensors), "avg")]
    _deliver(report, tensors)


def all_reduce_sparse(channel: Channel, tensor: Tensor, op: ReduceOp) -> Operation:
    if kind_of(op) != "SUM" or tensor.layout != torch.sparse_coo or tensor.is_cuda:
        raise NotImplementedError("driftsum reduces sparse tensors only by SUM, as COO, on the CPU")
    # A copy, since the caller may change the tensor after a timeout between these calls.
    mine = tensor.detach().coalesce().clone()
    own = mine.indices().t(), mine.values()
    length = torch.tensor([len(mine.values())], device="cpu")
    (report,) = yield [channel.all_gather(None, length, None)._replace(is_last=False)]
    lengths = dict(zip(sorted(channel.ranks), _result(report, length.dtype).tolist(), strict=True))
    indices, values = (
        [it.new_empty(lengths[rank], *it.shape[1:]) for rank in channel.ranks] for it in own
    )
    yield from all_gather(channel, [indices, values], own)
    # Added rank by rank, so that every rank gets the same bits.
    parts = (
        torch.sparse_coo_tensor(index.t(), value, tensor.shape, device="cpu", check_invariants=True)
        for index, value in zip(indices, values, strict=True)
    )
    with torch.inference_mode(tensor.is_inference()), torch.no_grad():
        tensor.copy_(functools.reduce(lambda total, part: (total + part).coalesce(), parts))


def reduce_scatter(
    channel: Channel, outputs: Tensors, inputs: Sequence[Tensors], op: ReduceOp
) -> Operation:
    """`inputs` are, for each output, either a part for each rank or all parts in one tensor."""
    kind, wholes, cuts = kind_of(op), [], []
    for output, parts in zip(outputs, inputs, strict=True):
        wholes.append(whole := _pack(parts))
        sizes = [it.numel() for it in parts] if len(parts) > 1 else [output.numel()] * channel.size
        cuts.append(sizes)
        _require(output.dtype == whole.dtype, "reduce_scatter needs tensors of one type")
        _require(
            len(sizes) == channel.size
            and sum(sizes) == whole.numel()
            and sizes[channel.rank] == output.numel(),
            "reduce_scatter needs an input part for each rank, and an output as large as its own",
        )
    if kind in FOLDED or any([min(sizes) != max(sizes) for sizes in cuts]):
        wholes = [whole.clone().view(-1) for whole in wholes]
        yield from all_reduce(channel, wholes, op)
        for output, whole, sizes in zip(outputs, wholes, cuts, strict=True):
            _unpack(whole.split_with_sizes(sizes)[channel.rank], [output])
        return
    # Of several calls a later one may fail, and then no output must have been written.
    out = _room_in(outputs) if len(outputs) == 1 else None
    reports = yield [channel.reduce_scatter(out, *_native(it, op, kind)) for it in wholes]
    for report, output in zip(reports, outputs, strict=True):
        _deliver(report, [output])


def all_gather(channel: Channel, outputs: Sequence[Tensors], inputs: Tensors) -> Operation:
    """`outputs` are, for each input, either a tensor for each rank or one tensor for all."""
    calls, outputs = [], outputs if channel.in_order else [_by_rank(channel, it) for it in outputs]
    for parts, tensor in zip(outputs, inputs, strict=True):
        out, data, sizes = _room_in(parts), _pack([tensor]), _sizes(parts)
        if is_even := min(sizes) == max(sizes):
            _check_room_for_all(channel, parts, data)
        else:
            _require(
                len(sizes) == channel.size and sizes[channel.position] == data.nbytes,
                "all_gather needs an output for each rank, and its own as large as the input",
            )
        # Of several calls a later one may fail, and then no output must have been written.
        out = out if len(inputs) == 1 else None
        calls.append(channel.all_gather(out, data, None if is_even else sizes))
    for report, parts in zip((yield calls), outputs, strict=True):
        _deliver(report, parts)


def gather(channel: Channel, outputs: Tensors, inputs: Tensors, root: int) -> Operation:
    """The root's `outputs` are either a tensor for each rank or one tensor for all."""
    data = _pack(inputs[:1])
    if channel.rank != root:
        yield [channel.gather(NOTHING, data, root)]
        return
    out = _room_in(parts := _by_rank(channel, outputs))
    _check_room_for_all(channel, parts, data)
    (report,) = yield [channel.gather(out, data, root)]
    _deliver(report, parts)


def broadcast(channel: Channel, tensors: Tensors, root: int) -> Operation:
    if channel.rank == root:
        # The root borrows, so that its tensor is only read. That may be a read-only mapping.
        yield [channel.broadcast(None, _pack(tensors), root)]
        return
    out = _room_for(tensors)
    yield [channel.broadcast(out, out, root)]
    _spread(out, tensors)


def scatter(channel: Channel, outputs: Tensors, parts: Tensors, root: int) -> Operation:
    out, whole = _room_for(outputs := outputs[:1]), NOTHING
    if channel.rank == root:
        _require(
            _sizes(parts) == _sizes(outputs) * channel.size,
            "scatter needs a part for each rank, as large as the output",
        )
        _check([*outputs, *parts[:1]])
        whole = _pack(channel.arranged(parts))
    yield [channel.scatter(out, whole, root)]
    _spread(out, outputs)


def all_to_all(
    channel: Channel, outputs: Tensors, inputs: Tensors, rows: Sequence[list[int]] = ()
) -> Operation:
    """With `rows`, there is one output and one input, whose parts have those numbers of rows.

    It always passes sizes, since no rank can tell whether the others' parts are equal.
    """
    _check([*outputs, *inputs])
    if rows:
        out_sizes, sizes = _cut(channel, outputs[0], rows[0]), _cut(channel, inputs[0], rows[1])
        if not channel.in_order:
            outputs, inputs = _split(outputs[0], out_sizes), _split(inputs[0], sizes)
    if not (rows and channel.in_order):
        is_whole = len(outputs) == len(inputs) == channel.size
        _require(is_whole, "all_to_all needs a part for each rank")
        outputs, inputs = channel.arranged(outputs), channel.arranged(inputs)
        out_sizes, sizes = _sizes(outputs), _sizes(inputs)
    (report,) = yield [channel.all_to_all(_room_in(outputs), _pack(inputs), out_sizes, sizes)]
    _deliver(report, outputs)


def send(channel: Channel, tensors: Tensors, to: int, tag: int) -> Operation:
    yield [channel.message(NOTHING, _pack(tensors), channel.rank, to, tag)]


def recv(channel: Channel, tensors: Tensors, source: int, tag: int) -> Operation:
    out = _room_for(tensors)
    yield [channel.message(out, NOTHING, source, channel.rank, tag)]
    _spread(out, tensors)


def barrier(channel: Channel) -> Operation:
    yield from channel.barrier()


def _unwrapped(tensor: Tensor) -> Tensor:
    """The result of a functional collective only wraps a tensor.

    PyTorch's dispatcher unwraps it too, but torchft's group bypasses that, and so does 2.11.
    """
    if not tensor._python_dispatch:  # type: ignore[attr-defined]
        return tensor
    if wait := getattr(tensor, "trigger_wait", None):
        return _unwrapped(wait())
    raise NotImplementedError(f"driftsum takes plain tensors, and no {type(tensor).__name__}")


def _native(data: Tensor, op: ReduceOp, kind: str) -> tuple[Tensor, Op]:
    """The same reduction in the library's terms."""
    dtype = data.dtype
    if kind == "PREMUL_SUM" and (dtype.is_floating_point or dtype.is_complex):
        # Not `op.factor`, which older versions of PyTorch lack.
        return (data * op.__getstate__()[1]).to(dtype).contiguous(), "sum"  # type: ignore[index]
    is_bool = dtype is torch.bool
    if kind not in _NATIVE or (is_bool if kind == "AVG" else dtype.is_complex and kind != "SUM"):
        raise NotImplementedError(f"driftsum has no ReduceOp.{kind} for {dtype}")
    return data, "max" if is_bool and kind == "SUM" else _NATIVE[kind]


def _pack(tensors: Tensors) -> Tensor:
    """The tensors end to end, in one of any shape. It is a view where that is possible."""
    if (whole := _joined(tensors)) is not None:
        return whole
    # With `out`, the caller's autocast has no say.
    whole = tensors[0].new_empty(sum([tensor.numel() for tensor in tensors]))
    if len(tensors) == 1:
        return whole.view(tensors[0].shape).copy_(tensors[0])
    return torch.cat([it if it.dim() == 1 else it.reshape(-1) for it in tensors], out=whole)


def _room_in(tensors: Tensors) -> Tensor | None:
    """Where the library can write the tensors' result. If nowhere, the call must borrow it."""
    whole = _joined(tensors)
    return whole if tensors[0].is_cpu else None


def _room_for(tensors: Tensors) -> Tensor:
    """For a rank that only receives. It can't borrow, since its output gives the call's size."""
    if (out := _room_in(tensors)) is None:
        out = tensors[0].new_empty(sum([tensor.numel() for tensor in tensors]), device="cpu")
    return out


def _spread(out: Tensor, tensors: Tensors) -> None:
    """Follows `_room_for`."""
    if out.data_ptr() != tensors[0].data_ptr():
        _unpack(out, tensors)


def _joined(tensors: Tensors) -> Tensor | None:
    """One view of the tensors, if they lie end to end already, as the pieces of a `split` do."""
    if len(tensors) != 1 or tensors[0].layout is not torch.strided:
        _check(tensors)
    for tensor in tensors:
        if not tensor.is_contiguous() or tensor.is_conj() or tensor.is_neg():
            return None
    first = tensors[0]
    if len(tensors) == 1:
        return first
    start = end = first.data_ptr()
    for tensor in tensors:
        if tensor.data_ptr() != end:
            return None
        end += tensor.nbytes
    # Tensors with storages of their own may be neighbours by chance.
    storage = first.untyped_storage()
    if end > storage.data_ptr() + storage.nbytes():
        return None
    return first.as_strided(((end - start) // first.itemsize,), (1,))


def _deliver(report: Report, tensors: Tensors) -> None:
    """Copies the result to the tensors, unless the library has."""
    if report.result is not None:
        _unpack(_result(report, tensors[0].dtype), tensors)


def _result(report: Report, dtype: torch.dtype) -> Tensor:
    if not report.result:
        return NOTHING.to(dtype)
    return torch.frombuffer(report.result, dtype=dtype)


def _unpack(flat: Tensor, tensors: Tensors) -> None:
    parts = flat.split_with_sizes([it.numel() for it in tensors]) if tensors[1:] else [flat]
    for tensor, part in zip(tensors, parts, strict=True):
        # Outside inference mode, only `data` lets a tensor that was made in it be written to.
        target = tensor.data if tensor.is_inference() else tensor
        target.copy_(part if tensor.dim() == 1 else part.view(tensor.shape))


def _check_room_for_all(channel: Channel, parts: Tensors, data: Tensor) -> None:
    _require(parts[0].dtype == data.dtype, "a gather needs tensors of one type")
    sizes = _sizes(parts)
    if sum(sizes) != channel.size * data.nbytes or min(sizes) != max(sizes):
        raise ValueError(f"this gather needs room for {data.numel()} elements from each rank")


def _by_rank(channel: Channel, parts: Tensors) -> Tensors:
    """A tensor for each rank, arranged for the channel."""
    if len(parts) == 1 and channel.size > 1:
        whole = parts[0].view(-1) if parts[0].is_contiguous() else parts[0]
        parts = whole.tensor_split(channel.size)
    _require(len(parts) == channel.size, "gather needs an output for each rank")
    return channel.arranged(parts)


def _cut(channel: Channel, tensor: Tensor, rows: list[int]) -> list[int]:
    """The bytes of each rank's part, given its rows. With none, the parts are equal."""
    length = tensor.size(0)
    rows = rows or [length // channel.size] * channel.size
    is_whole = len(rows) == channel.size and sum(rows) == length and min(rows) >= 0
    _require(is_whole, "all_to_all needs a part for each rank")
    row_bytes = tensor.nbytes // max(length, 1)
    return [count * row_bytes for count in rows]


def _split(tensor: Tensor, sizes: list[int]) -> Tensors:
    row_bytes = max(tensor.nbytes // max(len(tensor), 1), 1)
    return tensor.tensor_split([end // row_bytes for end in itertools.accumulate(sizes[:-1])])


def _sizes(tensors: Tensors) -> list[int]:
    return [tensor.nbytes for tensor in tensors]


def _check(tensors: Tensors) -> None:
    if {tensor.layout for tensor in tensors} - {torch.strided}:
        raise NotImplementedError("driftsum takes sparse tensors only in all_reduce")
    _require(len({tensor.dtype for tensor in tensors}) == 1, "a call needs tensors of one type")


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)
