"""Which of PyTorch's calls a stretch keeps, and what a call that is made again gets from it."""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.distributed import distributed_c10d

from driftsum.torch._backend import callers, collectives, setup
from driftsum.torch._backend.channel import Operation
from driftsum.torch._backend.collectives import Tensors
from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._backend.results import Stretch
from driftsum.torch._backend.stand_ins import StandIn


def is_same_for_all(name: str, opts: Any, outputs: Tensors) -> bool:
    """Whether a donor's result is a replacement's too. A `reduce` has the name `all_reduce`."""
    is_common = name in ("all_gather", "broadcast") or (
        name == "all_reduce" and not hasattr(opts, "rootRank")
    )
    return is_common and not setup.is_under_way() and len({it.dtype for it in outputs}) == 1


def receives_objects(name: str) -> bool:
    """Whether a message sizes a tensor or is unpickled, as with a pipeline's shapes. A replay can't
    run on zeros there, so it gets what the same shard of another replica has received.
    """
    return name == "recv" and _of_pytorch("object_list") is not None


def kept(
    operation: Operation, outputs: Tensors, stretch: Stretch, call: str, is_common: bool
) -> Operation:
    """`call` names the operation and its group."""
    wrapped = _keep(operation, outputs, stretch, call, is_common)
    wrapped.__name__ = operation.__name__  # type: ignore[attr-defined]
    return wrapped


def taken(outputs: Tensors, stretch: Stretch, call: str, is_source: bool) -> StandIn | None:
    """What writes the job's result, if that has been kept."""
    dtype, size = outputs[0].dtype, _size_of(outputs)
    objects = _of_pytorch("object_list") if is_source and dtype is torch.uint8 else None
    sizes = _of_pytorch("object_sizes_tensor").tolist() if objects else [size]
    if not (result := stretch.take(f"{call} {dtype} {sum(sizes)}")):
        return None
    flat = torch.frombuffer(result, dtype=dtype)
    if not objects:
        return lambda: collectives._unpack(flat, outputs)
    # The source of `broadcast_object_list` never reads its tensor back.
    if not torch.equal(flat, outputs[0].cpu()):
        objects[:] = _unpickled(torch.split(flat, sizes))
    return lambda: None


def _keep(
    operation: Operation, outputs: Tensors, stretch: Stretch, call: str, is_common: bool
) -> Operation:
    yield from operation
    if stretch.has_room(size := _size_of(outputs)):
        result = b"".join(as_bytes(it.cpu().contiguous()).data for it in outputs)
        stretch.keep(f"{call} {outputs[0].dtype} {size}", result)
        stretch.common_calls += is_common


def _unpickled(parts: Sequence[Tensor]) -> list[Any]:
    options = {"weights_only": True} if _of_pytorch("weights_only") else {}
    return [distributed_c10d._tensor_to_object(it, len(it), None, **options) for it in parts]


def _of_pytorch(name: str) -> Any:
    return callers.variable("distributed_c10d", name)


def _size_of(tensors: Tensors) -> int:
    return sum(it.nbytes for it in tensors)
