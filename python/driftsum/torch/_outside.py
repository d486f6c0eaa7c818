"""Hears of each gradient that backward gives a parameter outside the model, in any body.

It takes hooks, since nothing else is harmless. A weak reference makes `Module.to` fail for a
sharded module, a plain one keeps a deleted model in memory, and to read `grad` while another thread
writes it can crash the process.
"""

import contextlib
import functools
import threading
import weakref
from collections import OrderedDict
from collections.abc import Iterable, Iterator

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from driftsum.torch._fsdp import sharded_parameters
from driftsum.torch._state import groups_of

# PyTorch numbers a script's hooks from 0.
_KEY = -1
# By its parameter's id, each table of hooks that has ours. A table ends with its tensor.
_tables = weakref.WeakValueDictionary[int, OrderedDict[int, object]]()
# While a body runs, the parameters that have got a gradient, by id.
_fed: dict[int, Tensor] | None = None
# By each thread that is in an update, the optimizers that it has stepped.
_stepped: dict[int, list[Optimizer]] = {}


def hook(parameters: Iterable[Tensor]) -> None:
    """Leaves out each that has the hook already."""
    if not (new := [it for it in parameters if id(it) not in _tables and it.is_leaf]):
        return
    sharded = set(map(id, sharded_parameters()))
    for it in new:
        if (table := it._post_accumulate_grad_hooks) is None:
            table = it._post_accumulate_grad_hooks = OrderedDict()
            # Backward goes on calling a table that the parameter no longer shows. One that it did
            # show would outlast a swap of its tensor, and hooks that were then added to it would
            # never run. But FSDP2 calls its parameters' hooks itself, and must find them.
            if id(it) not in sharded:
                it._post_accumulate_grad_hooks = None
        if isinstance(table, OrderedDict):
            table[_KEY], _tables[id(it)] = _note_gradient, table


def _note_gradient(parameter: Tensor) -> None:
    if not torch.compiler.is_compiling() and (fed := _fed) is not None:
        fed[id(parameter)] = parameter


@contextlib.contextmanager
def noting_gradients(fed: dict[int, Tensor]) -> Iterator[None]:
    global _fed
    _fed = fed
    try:
        yield
    finally:
        _fed = None


@contextlib.contextmanager
def noting_steps(parameters: list[Tensor]) -> Iterator[None]:
    """Adds those of each optimizer that this thread steps meanwhile, unless that is compiled."""
    _hook_all_steps()
    _stepped[threading.get_ident()] = optimizers = list[Optimizer]()
    try:
        yield
    finally:
        _stepped.pop(threading.get_ident(), None)
    parameters += [it for its in optimizers for group in groups_of(its) for it in group["params"]]


@functools.cache
def _hook_all_steps() -> None:
    register_optimizer_step_pre_hook(_note_step)


def _note_step(optimizer: Optimizer, *_: object) -> None:
    if not torch.compiler.is_compiling():
        _stepped.get(threading.get_ident(), []).append(optimizer)
