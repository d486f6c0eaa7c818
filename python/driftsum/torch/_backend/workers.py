"""The threads that run operations."""

import queue
import threading
from collections.abc import Callable

from driftsum.torch._backend.interrupts import InterruptWatch


class Workers:
    """As many threads as there are operations under way.

    A fixed number could deadlock: a future's callback runs on the thread that completes it, and
    may wait for another operation. They are daemons, so that a program that fails can exit.
    """

    def __init__(self) -> None:
        self._tasks: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)
        self._threads: list[threading.Thread] = []
        self._lock, self._is_closed = threading.RLock(), False
        self.interrupt_watch = InterruptWatch(self.run)

    def run(self, task: Callable[[], None]) -> None:
        with self._lock:
            if self._is_closed:
                # Another thread has just closed the communicator, so the task will soon fail.
                threading.Thread(target=task, name="driftsum-torch", daemon=True).start()
                return
            if not self._idle.acquire(blocking=False):
                thread = threading.Thread(target=self._serve, name="driftsum-torch", daemon=True)
                thread.start()
                self._threads.append(thread)
            self._tasks.put(task)

    def close(self) -> None:
        """Waits for all tasks. A thread inside PyTorch at the interpreter's exit would abort it."""
        with self._lock:
            threads, self._threads, self._is_closed = self._threads, [], True
        for _ in threads:
            self._tasks.put(None)
        for thread in threads:
            if thread is not threading.current_thread():
                thread.join()

    def _serve(self) -> None:
        while task := self._tasks.get():
            task()
            del task  # It holds tensors.
            self._idle.release()
