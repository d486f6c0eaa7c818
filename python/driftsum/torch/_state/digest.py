"""Describes a rank's state in a few bytes a tensor, so that replicas can compare it."""

import hashlib
import json
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.optim import Optimizer

import driftsum
from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._state.carried import Stateful, local

Facts = dict[str, str]
"""The name of each tensor and setting, and a short text that differs if its value does."""

# Odd, so that flipping the same bit in every word of a row changes the row's sum.
_COLUMNS = 1021
_WORD_BYTES = 8


def digest(tensor: Tensor) -> str:
    """A checksum of this rank's part of the tensor, which guards against accidents only.

    The bytes are laid out as rows of 64-bit words, and only the sums of the rows and of the columns
    are hashed. So the tensor's own device does nearly all the work, at the speed of its memory. A
    difference shows unless it cancels in both its row and its column, which takes four words.
    """
    data = local(tensor).to_dense().contiguous()
    data = data.as_strided((data.numel(),), (1,)).view(torch.uint8) if data.numel() else data
    if whole := data.numel() - data.numel() % (_COLUMNS * _WORD_BYTES):
        data = data.clone() if data.storage_offset() % _WORD_BYTES else data
        rows = data[:whole].view(torch.int64).view(-1, _COLUMNS)
        data = torch.cat([torch.cat([rows.sum(0), rows.sum(1)]).view(torch.uint8), data[whole:]])
    return _hash(as_bytes(data.cpu()).data).hex()


def shape_of(tensor: Tensor) -> str:
    placements = f" placed {tensor.placements}" if isinstance(tensor, DTensor) else ""
    return f"{tensor.dtype}{list(tensor.shape)}{placements}"


def of_parameters(parameters: Mapping[str, nn.Parameter], values: bool) -> Facts:
    """Positions and strides matter too: they decide where a gradient lies in its bucket."""
    return {
        f"parameter {name}": f"number {index}, {shape_of(it)}, strides {local(it).stride()}"
        + (", frozen" * (not it.requires_grad))
        + (f", digest {digest(it)}" if values else "")
        for index, (name, it) in enumerate(parameters.items())
    }


def of_optimizer(optimizer: Optimizer, parameters: Mapping[str, nn.Parameter]) -> Facts:
    state = optimizer.state_dict()
    if {"state", "param_groups"} <= set(state):
        name_of = {id(parameter): name for name, parameter in parameters.items()}
        groups = [[name_of[id(it)] for it in group["params"]] for group in optimizer.param_groups]
        names = dict(enumerate(name for group in groups for name in group))
        state = state | {
            "state": {names.get(key, key): value for key, value in state["state"].items()},
            "param_groups": [
                settings | {"params": group}
                for settings, group in zip(state["param_groups"], groups, strict=True)
            ],
        }
    return {"optimizer": type(optimizer).__name__, **dict(_leaves("optimizer", state))}


def of_part(name: str, part: Stateful) -> Facts:
    return dict(_leaves(name, part.state_dict()))


def first_difference(ours: Facts, theirs: Facts) -> str | None:
    return next((name for name in ours | theirs if ours.get(name) != theirs.get(name)), None)


def number_of(facts: object) -> int:
    """A hash of anything that JSON can hold, whose negative also fits in 64 bits."""
    return int.from_bytes(_hash(json.dumps(facts, sort_keys=True).encode()), "little") >> 1


def without_values(facts: Facts) -> Facts:
    """All that doesn't depend on what the tensors and arrays hold."""
    return {name: fact.partition("digest ")[0] for name, fact in facts.items()}


def spread(group: driftsum.Group, text: str, root: int) -> str:
    own = np.frombuffer(bytearray(text.encode()), np.uint8)
    group.broadcast(length := np.array([own.size], np.int64), root)
    group.broadcast(data := own if group.rank == root else np.empty(length[0], np.uint8), root)
    return data.tobytes().decode()


def _leaves(name: str, item: Any) -> Iterator[tuple[str, str]]:
    if isinstance(item, Mapping | list | tuple):
        for key, child in item.items() if isinstance(item, Mapping) else enumerate(item):
            yield from _leaves(f"{name}.{key}", child)
    elif isinstance(item, Tensor):
        yield name, f"{shape_of(item)}, digest {digest(item)}"
    elif isinstance(item, np.ndarray | bytes | bytearray):
        yield name, f"digest {_hash(np.asarray(item).tobytes()).hex()}"
    elif isinstance(item, set | frozenset):
        yield name, repr(sorted(map(repr, item)))
    elif isinstance(item, int | float | complex | str | np.generic | torch.dtype | None):
        yield name, repr(item)
    else:
        # Its text may hold an address, or the number of this rank's GPU.
        yield name, type(item).__name__


def _hash(data: bytes | memoryview) -> bytes:
    return hashlib.sha1(data, usedforsecurity=False).digest()[:_WORD_BYTES]
