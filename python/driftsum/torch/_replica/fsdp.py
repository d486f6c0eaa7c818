"""What `Replica` has to do for FSDP2's modules."""

import contextlib
from types import SimpleNamespace
from typing import Any

import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed._composable_state import _module_state_mapping
from torch.distributed.fsdp import FSDPModule

from driftsum.torch._backend.policy import Policy
from driftsum.torch._replica import pipelines


class ShardedModules:
    """Keeps what FSDP2 holds for one iteration from outlasting it.

    That concerns every module of the process. A frozen teacher is no part of the model, but if it
    stayed gathered, a replacement would gather it where the rest of its replica doesn't.
    """

    def __init__(self, model: nn.Module) -> None:
        self._modules = [it for it in model.modules() if isinstance(it, FSDPModule)]

    def reshard(self) -> None:
        """After an evaluation FSDP2 keeps whole weights, and would skip their next gather.

        An update or a heal would leave those stale. This makes no call, and keeps the gradients.
        """
        for module in _all_modules():
            for group in _groups_of(module._get_fsdp_state()):
                _drop_prefetched(group)
            module.reshard()

    def reset(self) -> None:
        """Also drops gradients, reduced or not, and whatever a pass that was cut short left."""
        pipelines.reset()
        self.reshard()
        for module in _all_modules():
            # `_is_root` is None until the module's first forward pass.
            if module._get_fsdp_state()._is_root:
                if hasattr(module, "reset_iter_state"):
                    module.reset_iter_state()
                else:
                    _reset_by_hand(module._get_fsdp_state())

    def average_over_present(self, policy: Policy) -> None:
        """See `_MeanBySum`. An older PyTorch has no such hook, and there the `SUM` is refused."""
        for module in self._modules:
            for parameters in _groups_of(module._get_fsdp_state()):
                inner = getattr(parameters, "_all_reduce_comm", None)
                # An earlier `Replica` may have done so.
                if inner and not getattr(inner, "averages_over_present", False):
                    parameters._all_reduce_comm = _MeanBySum(inner, parameters, policy)


def _all_modules() -> list[FSDPModule]:
    return [it for it in list(_module_state_mapping) if isinstance(it, FSDPModule)]


def _groups_of(state: Any) -> list[Any]:
    """In PyTorch 2.11 a module has one group at most."""
    if hasattr(state, "_fsdp_param_groups"):
        return list(state._fsdp_param_groups)
    return [state._fsdp_param_group] if state._fsdp_param_group else []


def _drop_prefetched(group: Any) -> None:
    """A gather that was started ahead of its module's turn, which never came."""
    if (gather := group._all_gather_result) is None:
        return
    group._all_gather_result = None
    if gather.all_gather_event is not None:
        group.device_handle.current_stream().wait_event(gather.all_gather_event)
    if isinstance(gather.all_gather_work, dist.Work):
        # Its result is not wanted, so neither is its failure.
        with contextlib.suppress(RuntimeError):
            gather.all_gather_work.wait()


def _reset_by_hand(root: Any) -> None:
    """For a PyTorch that lacks `reset_iter_state`, as 2.11 does."""
    shared, buffers = root._state_ctx, root._comm_ctx
    states = shared.all_states
    groups = [group for state in states for group in _groups_of(state)]
    idle = type(root._training_state).IDLE
    # FSDP2's own streams may still be using what is freed below.
    for name in ("all_gather_stream", "reduce_scatter_stream", "all_reduce_stream"):
        root._device_handle.current_stream().wait_stream(getattr(buffers, name))
    shared.iter_forward_root, shared.post_backward_final_callback_queued = None, False
    buffers.post_forward_order.clear()
    for state in states:
        state._training_state = idle
        state._modules_to_run_forward.clear()
    for group in groups:
        group._training_state, group._partial_reduce_output = idle, None
        group._post_forward_indices.clear()
        for parameter in group.fsdp_params:
            parameter.sharded_param.grad = None
            if "unsharded_accumulated_grad" in vars(parameter):
                parameter.unsharded_accumulated_grad = None
            if hasattr(parameter, "_unsharded_param"):
                parameter._unsharded_param.grad = None
        group.reshard()


class _MeanBySum:
    """HSDP's all-reduce, for the types in which it averages by a `SUM` and a division of its own.

    It divides by all replicas, so a sum that lacks some is scaled up first. A divisor that the
    script has set may mean anything, and that sum is treated like any other of the script's.
    """

    averages_over_present = True

    def __init__(self, inner: Any, parameters: Any, policy: Policy) -> None:
        self.__wrapped__, self._parameters, self._policy = inner, parameters, policy

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__wrapped__, name)

    def __call__(
        self, tensor: Tensor, group: dist.ProcessGroup, op: Any, async_op: bool = False
    ) -> Any:
        policy = self._policy
        is_mean = op == dist.ReduceOp.SUM and self._parameters.gradient_divide_factor is None
        if not is_mean:
            return self.__wrapped__(tensor=tensor, group=group, op=op, async_op=async_op)
        setting, policy.partial_sums = policy.partial_sums, True
        try:
            work = self.__wrapped__(tensor=tensor, group=group, op=op, async_op=async_op)
        finally:
            policy.partial_sums = setting

        def wait() -> None:
            if work is not None:
                work.wait()
            ranks = dist.get_process_group_ranks(group)
            if absent := len(policy.absent.intersection(ranks)):
                tensor.mul_(len(ranks) / (len(ranks) - absent))

        if async_op:
            return SimpleNamespace(wait=wait)
        wait()
        return None
