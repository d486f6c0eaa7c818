"""The recorder, doing everything unusual that the documents allow.

It interrupts its own calls, scribbles on an array the instant that an error gives it back, gives
calls up, and on SIGUSR1 closes, perhaps with calls in flight. It takes the recorder's arguments.
"""

from __future__ import annotations

import argparse
import contextlib
import functools
import signal
import sys
import time

import numpy as np

import driftsum
from testing.checks.workloads.recorder import STILL_BOUND, Log, Pending, Rank, main
from testing.checks.workloads.workload import digest


class GaveUp(driftsum.Error):
    """Makes the main loop `rejoin`, or aborts the attempt, where it could have waited again."""


class Unruly(Rank):
    def __init__(self, comm, log: Log, options: argparse.Namespace):
        super().__init__(comm, log, options)
        # While this file exists the job is meant to become whole, so ranks do themselves no harm.
        self.calm = options.folder / "calm"
        self.armed = self.leaving = False
        self.given_back: Pending | None = None
        signal.signal(signal.SIGALRM, self.interrupt)
        signal.signal(signal.SIGUSR1, lambda *_: setattr(self, "leaving", True))

    def behaves(self) -> bool:
        # Five aborts of one iteration would end the run.
        return self.calm.exists() or self.attempts[-3:].count(self.iteration) == 3

    def iterate(self) -> None:
        if self.leaving and self.work.replica_size and self.rng.random() < 0.5:
            self.leave([])
        super().iterate()

    def interrupt(self, *_) -> None:
        if self.armed:
            self.armed = False
            raise KeyboardInterrupt

    def interruptible(self, wait):
        if self.rng.random() > 0.3 or self.behaves():
            return wait()
        try:
            self.armed = True
            seconds = self.rng.uniform(0.002, self.rng.choice([0.03, 0.3, 1]))
            signal.setitimer(signal.ITIMER_REAL, seconds)
            return wait()
        finally:
            self.armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)

    def finish(self, pending: Pending, wait) -> str:
        while True:
            if self.leaving:
                self.leave([pending, *self.pending])
            try:
                bits = self.attempt(pending, functools.partial(self.interruptible, wait))
            except driftsum.Incomplete:
                return "incomplete"
            except KeyboardInterrupt as error:
                wait = self.interrupted(pending, error, wait)
            except STILL_BOUND as error:
                wait = self.wait_again(pending, error.handle)
            else:
                pending.array.view(np.uint8)[:] = 0xEE
                return bits

    def interrupted(self, pending: Pending, error: KeyboardInterrupt, wait):
        """Follows the table in errors.md, and returns what to call next."""
        if handle := getattr(error, "handle", None):
            kept = self.scribble(pending)
            fields = {"text": "", "error_step": pending.call.step, "ranks": [], "kept": kept}
            self.log("error", error="KeyboardInterrupt", salt=pending.salt, **fields)
            return self.wait_again(pending, handle)
        if report := getattr(error, "report", None):
            self.log("interrupted too late")
            return lambda: report
        if pending.handle:
            return pending.handle.wait
        if self.groups[pending.call.group].step == pending.call.step:
            if pending.contents() != pending.before:
                self.log("touched", what="a call that had not begun")
            return wait
        # It has failed or returned, and the answer is lost.
        self.log("interrupted outside a wait", salt=pending.salt)
        raise GaveUp("interrupted")

    def wait_again(self, pending: Pending, handle: driftsum.Handle):
        pending.handle, pending.overtook = handle, False
        if self.comm.rank % 3 == 1 and self.rng.random() < 0.03 and not self.behaves():
            self.log("gave up", salt=pending.salt)
            raise GaveUp("no patience")
        time.sleep(self.rng.choice([0, 0, 0.02, 0.2]) * self.rng.random())
        self.check_untouched()
        return functools.partial(handle.wait, self.rng.choice([0.02, 0.2, 6, 6]))

    def failed(self, pending: Pending, error: driftsum.Error) -> None:
        self.log.error("error", error, salt=pending.salt, kept=self.scribble(pending))
        self.shared.clear()

    def scribble(self, pending: Pending) -> bool:
        """Whether the arrays were unchanged. It writes first, and reversibly: taking a digest
        before would give a copy that was still going on the time to finish."""
        data, key = pending.array.view(np.uint8), np.uint8(self.rng.randrange(1, 256))
        tail = max(0, len(data) - 4096)
        data[tail:] ^= key
        data[:tail] ^= key
        kept = [digest(data ^ key), digest(pending.out)] == pending.before
        pending.before, self.given_back = pending.contents(), pending
        return kept

    def check_untouched(self) -> None:
        pending, self.given_back = self.given_back, None
        if pending and pending.contents() != pending.before:
            self.log("touched", what=f"{pending.call.group} step {pending.call.step}")

    def rejoin(self) -> None:
        given_back = self.given_back
        super().rejoin()
        self.given_back = given_back
        self.check_untouched()

    def take_arrays_back(self) -> None:
        self.given_back = None
        super().take_arrays_back()

    def leave(self, in_flight: list[Pending]) -> None:
        self.log.timed("close", self.comm.close)
        self.log("closed")
        for pending in in_flight:
            if pending.handle:
                with contextlib.suppress(driftsum.Error):
                    self.attempt(pending, pending.handle.wait)
        sys.exit()


if __name__ == "__main__":
    # A request to leave that comes before `init` has returned is not heard.
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    main(Unruly)
