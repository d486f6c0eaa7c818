"""Keeps what a pipeline's schedule has done before from changing what its next step does.

Its stages exchange shapes in a process's first step, which a replacement makes at another iteration
than the rest. And a step that was cut short leaves its half in the schedule.
"""

import contextlib
import functools
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from torch import Tensor

from driftsum.torch._replica import batch_seeds
from driftsum.torch._state.undo import ExtraStates

# The tables that a whole step leaves empty. Not every schedule, or every PyTorch, has each.
_OF_A_SCHEDULE = (
    *("_internal_losses", "backward_counter", "fwd_recv_ops", "bwd_recv_ops"),
    *("unshard_ops", "unsharded_stages", "_deferred_stages", "_finalized_stages"),
)
_OF_A_STAGE = ("backward_state", "dw_runner", "bwd_cache")
# The schedules that have made a step since `begin_again`, and since `reset`.
_current, _used = weakref.WeakSet[Any](), weakref.WeakSet[Any]()


def begin_again() -> None:
    """Has all of this process's schedules exchange shapes again, in their next step."""
    _current.clear()


def reset() -> None:
    """Between attempts: drops whatever their steps have left unfinished."""
    if schedules := sys.modules.get("torch.distributed.pipelining.schedules"):
        _watch(schedules.PipelineScheduleSingle, "_initialize_stage")
        _watch(schedules.PipelineScheduleMulti, "_initialize_stages")
    for schedule in _used:
        for name in _OF_A_SCHEDULE:
            getattr(schedule, name, []).clear()
        for stage in _stages_of(schedule):
            for name in _OF_A_STAGE:
                getattr(stage, name, []).clear()
            _release_buffers(stage)
    _used.clear()


def _release_buffers(stage: Any) -> None:
    """A receive that is still under way holds its own. An older PyTorch's last for all steps."""
    if "torch.distributed.pipelining._recv_buffers" in sys.modules:
        for receives in (*stage.args_recv_info.values(), *stage.grad_recv_info.values()):
            for it in receives:
                it.buffer = None
    stage._gradient_reduction_handle = None


@functools.cache
def _watch(kind: Any, exchange_name: str) -> None:
    step, exchange = kind.step, getattr(kind, exchange_name)

    @functools.wraps(step)
    def noted_step(schedule: Any, *arguments: Any, **options: Any) -> Any:
        _used.add(schedule)
        if schedule not in _current:
            _current.add(schedule)
            vars(schedule).update(dict.fromkeys(_flags(schedule, "_initialized"), False))
        return step(schedule, *arguments, **options)

    @functools.wraps(exchange)
    def exchange_if_due(schedule: Any, *arguments: Any, **options: Any) -> Any:
        with _without_trace(schedule) if _is_due(schedule) else contextlib.nullcontext():
            return exchange(schedule, *arguments, **options)

    kind.step = noted_step
    setattr(kind, exchange_name, exchange_if_due)


def _is_due(schedule: Any) -> bool:
    """PyTorch also repeats the exchange whenever `step` follows `eval`, or `eval` `step`."""
    forward, backward = (_flags(schedule, f"{it}_initialized") for it in ("forward", "backward"))
    return not any(forward.values()) or any(backward.values()) != schedule._has_backward


def _flags(schedule: Any, ending: str) -> dict[str, bool]:
    return {name: it for name, it in vars(schedule).items() if name.endswith(ending)}


def _stages_of(schedule: Any) -> list[Any]:
    return getattr(schedule, "_stages", None) or [schedule._stage]


@contextlib.contextmanager
def _without_trace(schedule: Any) -> Iterator[None]:
    """The exchange takes a pass. PyTorch puts back only its generators and the buffers, and drops
    FSDP2's gradients, which may be those of an earlier step of the body.
    """
    models = [it.submod for it in _stages_of(schedule)]
    generators, extras = batch_seeds.states(), list(map(ExtraStates, models))
    gradients: dict[Tensor, Tensor] = {
        it: it.grad for model in models for it in model.parameters() if it.grad is not None
    }
    for parameter in gradients:
        parameter.grad = None
    try:
        yield
    finally:
        batch_seeds.set_states(generators)
        for it in extras:
            it.restore()
        for parameter, gradient in gradients.items():
            parameter.grad = gradient
