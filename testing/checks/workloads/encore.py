"""The trainer, for one job after another. It takes the recorder's arguments.

On SIGUSR1 it closes, and on SIGUSR2 it aborts, wherever it is. Then it calls `init` again, and
writes to the last `run-*` folder of its record. If the job that it gets into is not that folder's,
the record has members that made no call.
"""

from __future__ import annotations

import signal
import sys
import time
from pathlib import Path

from testing.checks.workloads.recorder import main
from testing.checks.workloads.trainer import Trainer


class Leave(BaseException):
    pass


def on_request(handler) -> None:
    for number in (signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, handler)


class Encore(Trainer):
    request = None

    def hear(self, number: int, _) -> None:
        self.request = number
        raise Leave

    def iterate(self) -> None:
        # Python swallows an exception that is raised in a finalizer.
        if self.request:
            raise Leave
        super().iterate()

    def run(self, until: float) -> None:
        try:
            on_request(self.hear)
            super().run(until)
            time.sleep(max(0, until - time.time()))
            sys.exit()
        except Leave:
            on_request(signal.SIG_IGN)
        if self.request == signal.SIGUSR1:
            self.log.timed("close", self.comm.close)
            self.log("closed")


if __name__ == "__main__":
    on_request(signal.SIG_IGN)
    record = Path(sys.argv[1])
    while True:
        sys.argv[1] = str(max(record.glob("run-*")))
        main(Encore)
