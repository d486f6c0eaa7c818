"""Lets HSDP's sums across replicas run beside the rest of backward.

FSDP2 reduces each layer's gradients in one function, `foreach_reduce`: it scatters them within the
replica, calls a synchronous `all_reduce`, and then divides, casts and accumulates. NCCL holds up
only a side stream there, but Driftsum would hold up the thread that runs backward.

So that function runs twice. The first time it stops before the `all_reduce`, which is started
here. The second time, at the end of backward, it is handed the finished sum. All arithmetic stays
PyTorch's own, and so do the bits.
"""

import functools
import inspect
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.distributed.fsdp._fully_shard import _fsdp_collectives, _fsdp_param_group

from driftsum.torch._backend.device_backend import ours

_collectives: Any = _fsdp_collectives
_reduce: Callable[..., tuple[Any, ...]] = _collectives.foreach_reduce
_signature = inspect.signature(_reduce)

# The function that this module was written for. Under any other, backward waits for each sum.
_PARAMETERS = (
    "fsdp_params unsharded_grads reduce_scatter_group reduce_scatter_stream reduce_scatter_comm "
    "reduce_dtype device gradient_divide_factor all_reduce_group all_reduce_stream "
    "all_reduce_grads partial_reduce_output all_reduce_hook force_sum_reduction_for_comms "
    "prepare_reduce_scatter_inputs all_reduce_comm"
)

# A sum that won't itself become the gradient takes memory until it is finished.
_MOST_EXTRA_BUFFERS = 8
_extra: deque["weakref.ref[_Sum]"] = deque()


def install() -> None:
    """Changes nothing for a module whose replicas another library sums over."""
    if " ".join(_signature.parameters) == _PARAMETERS:
        vars(_fsdp_param_group)["foreach_reduce"] = _reduce_beside_backward


@functools.wraps(_reduce)
def _reduce_beside_backward(*args: Any, **kwargs: Any) -> tuple[Any, ...]:
    bound = _signature.bind(*args, **kwargs)
    bound.apply_defaults()
    call = bound.arguments
    if not _may_wait(call):
        return _reduce(**call)
    *events, scattered = _reduce(**call | {"all_reduce_grads": False})
    pending = _Sum(call, scattered)
    torch.autograd.Variable._execution_engine.queue_callback(pending.finish)
    shards = [it.sharded_param for it in call["fsdp_params"]]
    if any(
        it.grad is not None or it.itemsize < scattered.itemsize or it.device != scattered.device
        for it in shards
    ):
        _extra.append(weakref.ref(pending))
        oldest = _extra.popleft()() if len(_extra) > _MOST_EXTRA_BUFFERS else None
        # One from an earlier pass was left by an error, and its gradients are not wanted.
        if oldest and oldest.backward == pending.backward:
            oldest.finish()
    return *events, None


def _may_wait(call: dict[str, Any]) -> bool:
    """Whether the sum is ours, and no code of the script's needs it before backward has ended."""
    comm = call["all_reduce_comm"]
    return (
        call["all_reduce_grads"]
        and call["all_reduce_group"] is not None
        and all(it is not None for it in ours(call["all_reduce_group"]))
        and torch._C._current_graph_task_id() >= 0
        and type(getattr(comm, "__wrapped__", comm)) is _collectives.DefaultAllReduce
        and call["all_reduce_hook"] is None
        and not any(it.sharded_param._post_accumulate_grad_hooks for it in call["fsdp_params"])
    )


class _Sum:
    """One layer's sum across replicas, on its way."""

    def __init__(self, call: dict[str, Any], tensor: Tensor) -> None:
        self.backward = torch._C._current_graph_task_id()
        self._device = torch.get_device_module(call["device"])
        *_, op = _collectives._get_gradient_divide_factors(
            call["reduce_scatter_group"],
            call["all_reduce_group"],
            call["reduce_dtype"],
            call["device"].type,
            call["gradient_divide_factor"],
            call["force_sum_reduction_for_comms"],
        )
        with self._device.stream(call["reduce_scatter_stream"]):
            group = call["all_reduce_group"]
            work = call["all_reduce_comm"](tensor=tensor, group=group, op=op, async_op=True)
        self._open: tuple[dict[str, Any], Tensor, Any] | None = call, tensor, work

    def finish(self) -> None:
        """Waits for the sum, and has FSDP2 make gradients of it."""
        if self._open is None:
            return
        (call, tensor, work), self._open = self._open, None
        with torch.no_grad():
            with self._device.stream(call["reduce_scatter_stream"]):
                work.wait()
            done = _Done(tensor)
            stand_ins = {
                # An empty input costs nothing to divide or copy.
                "prepare_reduce_scatter_inputs": lambda *_, **__: lambda it: it.resize_(0),
                "reduce_scatter_comm": done,
                "all_reduce_comm": done,
                "partial_reduce_output": None,
            }
            _, _, _, accumulated, *_ = _reduce(**call | stand_ins)
        self._device.current_stream().wait_event(accumulated)
        # FSDP2 waits for its copies to the CPU in a callback of its own, which has run by now.
        for parameter in call["fsdp_params"]:
            if parameter.grad_offload_event is not None:
                parameter.grad_offload_event.synchronize()
                parameter.grad_offload_event = None


class _Done:
    """Stands in for both of FSDP2's collectives, whose result is there already."""

    def __init__(self, result: Tensor) -> None:
        self._result = result
        self._buffers = iter([result.new_empty(0), result])

    def allocate(self, *_: Any, **__: Any) -> Tensor:
        """FSDP2 asks for the input of its `reduce_scatter`, and then for the output."""
        return next(self._buffers)

    def __call__(self, tensor: Tensor | None = None, **_: Any) -> None:
        # A replica of one rank has no `reduce_scatter`, and so takes a buffer of its own.
        if tensor is not None and tensor is not self._result:
            tensor.set_(self._result)  # type: ignore[call-overload]
