"""Lets a data loader's workers outlive a SIGTERM that a scheduler sends to all processes.

Their rank puts that signal off until it has come to a commit and has saved. But PyTorch raises in
it, at any line, as soon as a worker dies.
"""

import functools
import os
from collections.abc import Callable
from multiprocessing import forkserver
from multiprocessing.process import BaseProcess
from typing import Any

from torch.utils.data._utils import signal_handling

from driftsum import _native

_LOADERS = "torch.utils.data._utils.worker", "torchdata.stateful_dataloader.worker"
_SERVER = "driftsum._fork_server"


def protect() -> None:
    start = BaseProcess.start

    @functools.wraps(start)
    def start_protected(process: Any) -> None:
        if _SERVER not in (modules := vars(forkserver)["_forkserver"]._preload_modules):
            forkserver.set_forkserver_preload([_SERVER, *modules])
        if getattr(getattr(process, "_target", None), "__module__", None) in _LOADERS:
            process._target = functools.partial(_work, process._target, os.getpid())
        start(process)

    if "DRIFTSUM_LAUNCHER" in os.environ:
        setattr(BaseProcess, "start", start_protected)  # noqa: B010


def _work(loop: Callable[..., None], rank: int, /, *arguments: object, **options: object) -> None:
    """A worker's main function, however it was started."""
    set_handlers = vars(signal_handling)["_set_worker_signal_handlers"]

    def set_ours_too() -> None:
        set_handlers()
        _native.leave_sigterm_to(rank)

    vars(signal_handling)["_set_worker_signal_handlers"] = set_ours_too
    loop(*arguments, **options)
