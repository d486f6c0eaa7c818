"""Lets a data loader's workers outlive a SIGTERM that a scheduler sends to all processes.

Their rank puts that signal off until it has come to a commit and has saved. But PyTorch raises in
it, at any line, as soon as a worker dies.
"""

import multiprocessing
import os

from torch.utils.data._utils import signal_handling, worker

from driftsum import _native

_worker_loop = worker._worker_loop


def protect() -> None:
    if "DRIFTSUM_LAUNCHER" in os.environ:
        vars(worker)["_worker_loop"] = _protected_loop


def _protected_loop(*arguments: object, **options: object) -> None:
    """A worker's main function, whether it was forked or spawned."""
    parent = multiprocessing.parent_process()
    rank = parent.pid if parent and parent.pid else os.getppid()
    set_handlers = vars(signal_handling)["_set_worker_signal_handlers"]

    def set_ours_too() -> None:
        set_handlers()
        _native.leave_sigterm_to(rank)

    vars(signal_handling)["_set_worker_signal_handlers"] = set_ours_too
    _worker_loop(*arguments, **options)
