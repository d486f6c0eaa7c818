"""A rank's fork server imports this first, so as to outlive a scheduler's SIGTERM.

A data loader's workers end with their server, and the server ends by itself with its rank.
"""

import os
import signal
import sys

import numpy as np


def _protect() -> None:
    before = signal.signal(signal.SIGTERM, ignore := lambda *_: None)
    # Importing NumPy 1 seeds its generator, and all children would then draw the same numbers.
    drawn = repr(np.random.get_state()) if "numpy.random" in sys.modules else None

    masks: list[set[int | signal.Signals]] = []

    def hold() -> None:
        # A signal to the child must wait until that has its own handler.
        if signal.getsignal(signal.SIGTERM) is ignore:
            masks.append(signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]))

    def release() -> None:
        if masks:
            signal.pthread_sigmask(signal.SIG_SETMASK, masks.pop())

    def in_child() -> None:
        if signal.getsignal(signal.SIGTERM) is ignore:
            signal.signal(signal.SIGTERM, before)
        release()
        if drawn and drawn == repr(np.random.get_state()):
            np.random.seed()

    os.register_at_fork(before=hold, after_in_parent=release, after_in_child=in_child)


if any("from multiprocessing.forkserver import" in it for it in sys.orig_argv):
    _protect()
