"""Notices data that doesn't follow from the iteration's number, when a body is run again."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

import driftsum
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._state.carried import has_values, local
from driftsum.torch._state.digest import digest

# Of each tensor. Nobody knows beforehand which attempt will be aborted, so all are sampled.
_SAMPLED = 4096
# Fixed, for the reason that `module_calls` gives, and another than the key there.
_HOOK_ID = -2


class Inputs:
    """Keeps a sample of what the model is first called with in each body."""

    def __init__(self, attempts: Attempts, model: nn.Module) -> None:
        self._attempts, self._modules = attempts, list(_callable_parts(model))
        self._sample: list[Tensor] | None = None
        # The first sample of an iteration, with all that it may rightly depend on.
        self._first: tuple[object, list[Tensor]] | None = None
        self._calls: int | None = None

        def hook(_: nn.Module, *arguments: Any) -> None:
            if not torch.compiler.is_compiling():
                self._note(arguments)

        # A function, since a copy of the model would have a method's object copied too.
        self._hook = hook

    def excuse(self) -> None:
        """The body has learnt which replicas are present, so its inputs may depend on that."""
        self._calls = None

    def forget(self) -> None:
        self._first = None

    @contextlib.contextmanager
    def body(self) -> Iterator[None]:
        attempts = self._attempts
        self._sample, self._calls = None, None if attempts.policy.disturbed else self._count_calls()
        for module in self._modules:
            module._forward_pre_hooks[_HOOK_ID] = self._hook
            module._forward_pre_hooks.move_to_end(_HOOK_ID, last=False)  # type: ignore[attr-defined]
            module._forward_pre_hooks_with_kwargs[_HOOK_ID] = True
        try:
            yield
        finally:
            for module in self._modules:
                module._forward_pre_hooks.pop(_HOOK_ID, None)
                module._forward_pre_hooks_with_kwargs.pop(_HOOK_ID, None)
        if self._sample is None:
            return
        place = attempts.updates.value, attempts.position.heals
        if not self._first or self._first[0] != place:
            self._first = place, self._sample
        elif list(map(digest, self._first[1])) != list(map(digest, self._sample)):
            raise driftsum.ConfigError(
                f"iteration {place[0]} was tried again after a fault, and the model got other "
                "inputs. So data was skipped, and a replacement would read its own from the start. "
                "Read data by the iteration's number, as driftsum.torch.Batches(loader)[i] does, "
                "or pass check_loader=False if the script keeps its own place"
            )

    def _count_calls(self) -> int:
        return self._attempts.policy.calls + self._attempts.policy.direct_calls

    def _note(self, arguments: Any) -> None:
        # After a collective the inputs may hold a stand-in, or lack a replica.
        calls, self._calls = self._calls, None
        if calls != self._count_calls() or torch._C._are_functorch_transforms_active():
            return
        tensors = [it for it in tree_leaves(arguments) if isinstance(it, Tensor)]
        if any(it.is_cuda for it in tensors) and torch.cuda.is_current_stream_capturing():
            return
        parts = (local(it) for it in tensors if not it.is_nested)
        flat = (it.reshape(-1) for it in parts if has_values(it))
        self._sample = [it[:: 1 + len(it) // _SAMPLED].clone() for it in flat]


def _callable_parts(module: nn.Module) -> Iterator[nn.Module]:
    """The module, or its parts if it only holds them, as an `nn.ModuleList` does."""
    if isinstance(module, torch.jit.ScriptModule):
        return
    if type(module).forward is not nn.Module.forward or "forward" in vars(module):
        yield module
        return
    for child in module.children():
        yield from _callable_parts(child)
