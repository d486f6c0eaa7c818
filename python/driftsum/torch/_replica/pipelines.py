"""A pipeline's stages exchange shapes in a process's first step, so a replacement would alone."""

import functools
import sys
import weakref
from typing import Any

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
        if schedule not in _current:
            _current.add(schedule)
            flags = [name for name in vars(schedule) if name.endswith("_initialized")]
            vars(schedule).update(dict.fromkeys(flags, False))
        return step(schedule, *arguments, **options)

    kind.step = step_afresh
