"""The oldest forms of three collectives, in which each of a rank's tensors counts as a rank."""

import functools
from collections.abc import Callable, Sequence

import torch
from torch import Tensor
from torch.distributed import ReduceOp

from driftsum.torch._backend import collectives
from driftsum.torch._backend.channel import Channel, Operation
from driftsum.torch._backend.collectives import FOLDED, Tensors

_FOLDS: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "SUM": torch.add,
    "MIN": torch.minimum,
    "MAX": torch.maximum,
    **FOLDED,
}


def check_reduction(op: ReduceOp) -> None:
    if (kind := collectives.kind_of(op)) not in _FOLDS:
        raise NotImplementedError(f"driftsum's allreduce by {kind} takes one tensor a rank")


def all_reduce(channel: Channel, tensors: Tensors, op: ReduceOp) -> Operation:
    total = functools.reduce(_FOLDS[collectives.kind_of(op)], torch.stack(list(tensors)))
    yield from collectives.all_reduce(channel, [total], op)
    for tensor in tensors:
        tensor.copy_(total)


def broadcast(channel: Channel, tensors: Tensors, root: int, index: int) -> Operation:
    yield from collectives.broadcast(channel, [source := tensors[index]], root)
    for tensor in tensors:
        tensor.copy_(source)


def all_gather(channel: Channel, outputs: Sequence[Tensors], inputs: Tensors) -> Operation:
    """Every list of `outputs` gets all tensors of all ranks."""
    own = torch.stack(list(inputs))
    whole = own.new_empty(channel.size * len(own), *own.shape[1:])
    yield from collectives.all_gather(channel, [[whole]], [own])
    for tensors in outputs:
        for tensor, row in zip(tensors, whole, strict=True):
            tensor.copy_(row)
