"""Notes which modules a body calls, through PyTorch's hook for all modules.

`torch.compile` compiles a model again whenever the table of those hooks changes. So the hook has a
fixed key, and stays for all bodies once anything was compiled with it. If anything was compiled
without it, it is left out, and no call is noted.
"""

import contextlib
import threading
import warnings
from collections.abc import Iterator

import torch
from torch import nn
from torch._dynamo.utils import counters
from torch.nn.modules.module import _global_forward_pre_hooks

# PyTorch's own keys count from 0.
_HOOK_ID = -1
_thread = threading.local()
_was_compiled_in = False


@contextlib.contextmanager
def noted(is_wanted: bool) -> Iterator[list[nn.Module]]:
    """Gives a list that gets each module which this thread calls, but not that module's parts."""
    global _was_compiled_in
    called: list[nn.Module] = []
    if not (_was_compiled_in or (is_wanted and not _has_compiled())):
        yield called
        return
    if is_wanted:
        warnings.filterwarnings("ignore", r"Using `torch.compile\(module\)` when there are global")
        _thread.watch = called, set()
    _global_forward_pre_hooks[_HOOK_ID] = _note
    try:
        yield called
    finally:
        del _global_forward_pre_hooks[_HOOK_ID]
        _thread.watch, _was_compiled_in = None, _has_compiled()


def _note(module: nn.Module, _: object) -> None:
    if not torch.compiler.is_compiling() and (watch := getattr(_thread, "watch", None)):
        called, seen = watch
        if id(module) not in seen:
            called.append(module)
            seen.update(map(id, module.modules()))


def _has_compiled() -> bool:
    return bool(counters["stats"]["unique_graphs"])
