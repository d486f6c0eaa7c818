"""A pipeline's stages exchange shapes in a process's first step, so a replacement would alone."""

import contextlib
import functools
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from driftsum.torch._replica import batch_seeds
from driftsum.torch._state.undo import ExtraStates

# The schedules that have made a step since `begin_again`.
_current = weakref.WeakSet[Any]()


def begin_again() -> None:
    """Has all of this process's schedules make that exchange again, in their next step."""
    _current.clear()
    if schedules := sys.modules.get("torch.distributed.pipelining.schedules"):
        _watch(schedules.PipelineScheduleSingle)
        _watch(schedules.PipelineScheduleMulti)


@functools.cache
def _watch(kind: Any) -> None:
    step = kind.step

    @functools.wraps(step)
    def step_afresh(schedule: Any, *arguments: Any, **options: Any) -> Any:
        if schedule in _current:
            return step(schedule, *arguments, **options)
        _current.add(schedule)
        flags = [name for name in vars(schedule) if name.endswith("_initialized")]
        vars(schedule).update(dict.fromkeys(flags, False))
        names = [it for it in ("_initialize_stage", "_initialize_stages") if hasattr(kind, it)]
        for name in names:
            vars(schedule)[name] = _without_trace(schedule)(getattr(schedule, name))
        try:
            return step(schedule, *arguments, **options)
        finally:
            for name in names:
                del vars(schedule)[name]

    kind.step = step_afresh


@contextlib.contextmanager
def _without_trace(schedule: Any) -> Iterator[None]:
    """The exchange takes a forward pass. PyTorch puts back only its generators and the buffers."""
    stages = getattr(schedule, "_stages", None) or [schedule._stage]
    generators, extras = batch_seeds.states(), [ExtraStates(it.submod) for it in stages]
    try:
        yield
    finally:
        batch_seeds.set_states(generators)
        for it in extras:
            it.restore()
