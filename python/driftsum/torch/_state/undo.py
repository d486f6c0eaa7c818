"""Puts back what an aborted body has changed."""

import contextlib
import copy
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.tensor import _random as dtensor_random
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode

from driftsum.torch._state.carried import (
    Modes,
    Stateful,
    StateOf,
    groups_of,
    load_exactly,
    local,
    write,
)
from driftsum.torch._state.moments import moments_of


class Undo:
    """What a body may change besides gradients, so that an aborted one leaves no trace.

    That is the model's buffers, extra state and modes, the optimizer's settings and state, and
    `parts`, which are the user's state. One that most bodies leave alone may be changed by any.
    """

    def __init__(self, model: nn.Module, optimizer: Optimizer, parts: Sequence[Stateful]) -> None:
        models = [model, *(it for it in parts if isinstance(it, nn.Module))]
        self._modules = [module for it in models for module in it.modules()]
        self._model, self._optimizer = model, optimizer
        self._modes = [Modes(it) for it in models]
        self._note_all_but_parts()
        self._moments = moments_of(optimizer)
        self._parts = [(part, deep_copy(part.state_dict())) for part in parts]

    def keep_buffers(self) -> None:
        """`restore` puts them back to what they are now."""
        self._buffers = [_Snapshot(module) for module in self._modules]

    def changed_modules(self, modules: Iterable[nn.Module]) -> set[nn.Module]:
        """Those of them whose buffers are no longer as they were."""
        among = set(modules)
        return {it.module for it in self._buffers if it.module in among and it.has_changed()}

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Round the script's own code."""
        with contextlib.ExitStack() as stack:
            for moments in self._moments:
                stack.enter_context(moments.watched())
            yield

    def restore(self) -> None:
        self._restore_all_but_parts()
        for moments in self._moments:
            moments.restore()
        for part, state in self._parts:
            load_exactly(part, state)

    @contextlib.contextmanager
    def as_before(self) -> Iterator[StateOf]:
        """Undoes the body for the length of a save, after which it can go on.

        The parts are not loaded, since autograd would take that for a change of their tensors.
        """
        before, now = {id(part): state for part, state in self._parts}, copy.copy(self)
        now._note_all_but_parts()
        now._modes = [it.as_now() for it in self._modes]
        try:
            self._restore_all_but_parts()
            with contextlib.ExitStack() as stack:
                for moments in self._moments:
                    stack.enter_context(moments.as_before())
                yield lambda part: before[id(part)] if id(part) in before else part.state_dict()
        finally:
            now._restore_all_but_parts()

    def _note_all_but_parts(self) -> None:
        self.keep_buffers()
        self._extras = ExtraStates(self._model)
        self._settings = [(group, dict(group)) for group in groups_of(self._optimizer)]
        rates = (it for group in groups_of(self._optimizer) for it in group.values())
        self._rates = [(it, local(it).clone()) for it in rates if isinstance(it, Tensor)]
        # Making it broadcasts a seed, which all ranks must do again if some may not have.
        self._dtensor_tracker = dtensor_random._rng_tracker

    def _restore_all_but_parts(self) -> None:
        for snapshot in self._buffers:
            snapshot.restore()
        self._extras.restore()
        for modes in self._modes:
            modes.restore()
        for group, settings in self._settings:
            group.update(settings)
        for rate, before in self._rates:
            local(rate).copy_(before)
        dtensor_random._rng_tracker = self._dtensor_tracker


class ExtraStates:
    """What a model's modules save by `get_extra_state`."""

    def __init__(self, model: nn.Module) -> None:
        modules = filter(_has_extra, model.modules())
        self._states = [(it, deep_copy(it.get_extra_state())) for it in modules]

    def restore(self) -> None:
        for module, state in self._states:
            module.set_extra_state(deep_copy(state))


def _has_extra(module: nn.Module) -> bool:
    """A scripted module's class raises `AttributeError` for these."""
    defaults = nn.Module.get_extra_state, nn.Module.set_extra_state
    return all(getattr(type(module), it.__name__, it) is not it for it in defaults)


def deep_copy(state: Any, clones_all: bool = False) -> Any:
    """With `clones_all`, a view's copy has only its own part of the memory, and shares none."""
    with _CopyWithoutGraphs(clones_all):
        return copy.deepcopy(state)


class _CopyWithoutGraphs(TorchFunctionMode):
    """`deepcopy` alone refuses a tensor that autograd has computed, such as a loss."""

    def __init__(self, clones_all: bool) -> None:
        self._clones_all = clones_all

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is Tensor.__deepcopy__ and self._clones_all:
            return args[0].clone()
        if func is Tensor.__deepcopy__ and not args[0].is_leaf:
            return args[0].detach().clone()
        return func(*args, **(kwargs or {}))


class _Snapshot:
    """A module as it was before a body, which may also give it its first buffer.

    A module that caches a table in a buffer often keeps the table's length in an attribute. So if
    its buffers are put back, its attributes must be too.
    """

    def __init__(self, module: nn.Module) -> None:
        self.module = module
        self._buffers = dict(module._buffers)
        self._values = [(it, local(it).clone()) for it in self._buffers.values() if it is not None]
        self._unsaved = set(module._non_persistent_buffers_set)
        self._attributes = dict(vars(module))
        # These include its hooks, since an attribute may say whether one has been registered.
        # Most are empty, and a copy of each would cost a large model much time in every attempt.
        self._entries = {name: dict(table) for name, table in self._tables() if table}
        self._parameters = [it for it in module._parameters.values() if it is not None]
        self._hooks = {id(it): dict(own) for it in self._parameters if (own := it._backward_hooks)}

    def _tables(self) -> Iterator[tuple[str, dict[Any, Any]]]:
        for name, it in self._attributes.items():
            # FSDP2 swaps its parameters, and keeps track of that itself.
            if isinstance(it, dict) and name not in ("_parameters", "_modules"):
                yield name, it

    def has_changed(self) -> bool:
        is_same = _are_identical(self._buffers, self.module._buffers)
        return not (is_same and all(_are_equal(local(it), before) for it, before in self._values))

    def restore(self) -> None:
        """If the buffers are as they were, the module's attributes are its own business."""
        if not self.has_changed():
            return
        for buffer, before in self._values:
            if local(buffer).shape == before.shape:
                write(buffer, before)
            else:
                buffer.data = before
        tables = [(table, self._entries.get(name, {})) for name, table in self._tables()]
        for table, entries in [(vars(self.module), self._attributes), *tables]:
            if not _are_identical(table, entries):
                table.clear()
                for key, entry in entries.items():
                    table[key] = entry
        # `del` also makes a module forget that the buffer isn't persistent.
        self.module._non_persistent_buffers_set.update(self._unsaved)
        for parameter in self._parameters:
            if (hooks := parameter._backward_hooks) is not None:
                hooks.clear()
                hooks.update(self._hooks.get(id(parameter), {}))


def _are_identical(first: dict[Any, Any], second: dict[Any, Any]) -> bool:
    return first.keys() == second.keys() and all(first[key] is second[key] for key in first)


def _are_equal(first: Tensor, second: Tensor) -> bool:
    return first.layout == torch.strided and not first.is_meta and torch.equal(first, second)
