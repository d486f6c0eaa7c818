"""A pipeline's stages exchange shapes in a process's first step, so a replacement would alone."""

import gc
import sys


def begin_again() -> None:
    """Has all of this process's schedules make that exchange again, in their next step."""
    if not (schedules := sys.modules.get("torch.distributed.pipelining.schedules")):
        return
    for thing in gc.get_objects():
        if issubclass(type(thing), schedules._PipelineSchedule):
            flags = [name for name in vars(thing) if name.endswith("_initialized")]
            vars(thing).update(dict.fromkeys(flags, False))
