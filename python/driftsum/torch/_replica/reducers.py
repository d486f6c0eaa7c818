"""Only `Replica` may average the gradients that it owns. Any other reducer is off, or refused."""

import contextlib
import functools
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.nn.parallel import DistributedDataParallel

from driftsum import ConfigError
from driftsum.torch._backend.hook import average_hook
from driftsum.torch._replica import layout


class Reducers:
    def __init__(
        self,
        model: nn.Module,
        modules: Sequence[nn.Module],
        parameters: Sequence[Tensor],
        replica_size: int,
        no_sync: Callable[[], Any],
    ) -> None:
        """`modules` are all those of the model and of `state`."""
        if any(isinstance(it, FullyShardedDataParallel) for it in modules):
            raise ConfigError(
                "Replica can neither average nor heal FullyShardedDataParallel (FSDP1). Shard the "
                "model with fully_shard"
            )
        self._parameters = set(parameters)
        self._wrappers = [it for it in modules if isinstance(it, DistributedDataParallel)]
        own = set(model.modules())
        self._in_state = [it for it in self._wrappers if it not in own]
        for ddp in self._wrappers:
            layout.check_ddp(ddp, replica_size)
            hooks: list[tuple[Any, object]] = getattr(ddp, "_comm_hooks", [])
            if any(hook is not average_hook for hook, _ in hooks):
                warnings.warn("Replica averages without DDP's communication hook", stacklevel=4)
            both = functools.partial(_without_sync, ddp, no_sync)
            ddp.no_sync = no_sync if ddp in own else both  # type: ignore[method-assign]
        with self._borrowing():
            self._turn_off()

    def shared_buffers(self) -> list[Tensor]:
        """Those that DDP would have broadcast."""
        return [it for ddp in self._wrappers if ddp.broadcast_buffers for it in ddp.buffers()]

    @contextlib.contextmanager
    def body(self) -> Iterator[None]:
        """A body may set DDP's flag again, or call a wrapper that `Replica` was not given."""
        kind: Any = DistributedDataParallel
        pre_forward = kind._pre_forward

        def admitted(ddp: DistributedDataParallel, /, *inputs: Any, **options: Any) -> Any:
            self._admit(ddp)
            return pre_forward(ddp, *inputs, **options)

        kind._pre_forward = torch.compiler.disable(admitted)  # type: ignore[no-untyped-call]
        with self._borrowing():
            try:
                self._turn_off()
                yield
            finally:
                kind._pre_forward = pre_forward
                self._turn_off()

    @contextlib.contextmanager
    def _borrowing(self) -> Iterator[None]:
        """Outside a body, a wrapper in `state` averages its own gradients."""
        flags = [(it, it.require_backward_grad_sync) for it in self._in_state]
        try:
            yield
        finally:
            for ddp, flag in flags:
                ddp.require_backward_grad_sync = flag

    def _admit(self, ddp: DistributedDataParallel) -> None:
        if ddp not in self._wrappers and not self._parameters.isdisjoint(ddp.parameters()):
            raise ConfigError(
                "DDP is about to average gradients that Replica averages too. Give Replica the "
                "DistributedDataParallel itself, and not its `module`. Leave replicate() out"
            )
        self._turn_off()

    def _turn_off(self) -> None:
        for ddp in self._wrappers:
            ddp.require_backward_grad_sync = ddp.require_forward_param_sync = False


@contextlib.contextmanager
def _without_sync(ddp: Any, no_sync: Callable[[], Any]) -> Iterator[None]:
    with no_sync(), type(ddp).no_sync(ddp):
        yield
