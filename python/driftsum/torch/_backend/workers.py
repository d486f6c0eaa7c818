"""The backend's threads. Their number doesn't depend on how many operations are under way."""

import contextlib
import queue
import sys
import threading
from collections.abc import Callable

Job = Callable[[], object]
"""One that returns True is run again after its worker's `poll_s`."""


class _Serving(threading.local):
    worker: "Worker | None" = None


serving = _Serving()
"""Has the worker whose thread this is, if any."""


class Worker:
    """Runs jobs in order on one thread, which the first job starts.

    The thread is a daemon, so that a program that fails can exit.
    """

    def __init__(self, name: str, poll_s: float | None = None) -> None:
        self._name, self._poll_s = name, poll_s
        self._jobs: queue.SimpleQueue[Job] = queue.SimpleQueue()
        self._again: list[Job] = []
        self._lock = threading.RLock()
        self._thread: threading.Thread | None = None
        self._is_closed = False

    def run(self, job: Job) -> None:
        with self._lock:
            self._jobs.put(job)
            if not self._thread:
                thread = threading.Thread(target=self._serve, name=self._name, daemon=True)
                thread.start()
                self._thread = thread

    def wake(self) -> None:
        """Has `serve_until` look at its condition."""
        self._jobs.put(lambda: None)

    def serve_until(self, condition: Callable[[], bool]) -> None:
        """For a job that must wait for a later one."""
        while not condition():
            self._take_turn()

    def close(self) -> None:
        """Waits for all jobs. A thread inside PyTorch at the interpreter's exit would abort it."""
        with self._lock:
            thread, self._is_closed = self._thread, True
            self.wake()
        if thread and thread is not threading.current_thread():
            thread.join()

    def _serve(self) -> None:
        serving.worker = self
        self.serve_until(self._retire)

    def _retire(self) -> bool:
        with self._lock:
            if self._is_closed and self._jobs.empty() and not self._again:
                self._thread = None
            return not self._thread

    def _take_turn(self) -> None:
        jobs, self._again = self._again, []
        with contextlib.suppress(queue.Empty):
            jobs.append(self._jobs.get(timeout=self._poll_s if jobs else None))
        for job in jobs:
            try:
                if job() is True:
                    self._again.append(job)
            except Exception as error:
                sys.excepthook(type(error), error, error.__traceback__)


class Poller:
    """Has a worker make a check now and then, for as long as there may be a need."""

    def __init__(self, worker: Worker, check: Callable[[], object]) -> None:
        """`check` returns something true if it must be made again."""
        self._worker, self._check, self._lock = worker, check, threading.RLock()
        self._is_polling = self._is_asked = False

    def ask(self) -> None:
        with self._lock:
            was_polling, self._is_polling, self._is_asked = self._is_polling, True, True
        if not was_polling:
            self._worker.run(self._poll)

    def _poll(self) -> bool:
        # It outlasts the need by a turn, so that a stream of short needs doesn't wake it for each.
        was_asked, self._is_asked = self._is_asked, False
        is_needed = self._check()
        with self._lock:
            self._is_polling = bool(is_needed or was_asked or self._is_asked)
            return self._is_polling
