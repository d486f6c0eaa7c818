"""`recv` without a source.

A message is a step of a group of two, and a call to a step can't be taken back. So such a receive
makes none until the agent says that some rank has sent. Then it becomes an ordinary one.
"""

import concurrent.futures
import contextlib
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

import driftsum
from driftsum.torch._backend.channel import Channel
from driftsum.torch._backend.ledger import Ledger
from driftsum.torch._backend.work import Work, code_of, uncompiled
from driftsum.torch._backend.workers import Poller

Start = Callable[[int], Work]
"""Makes the receive from that rank."""

# A wait asks the agent again after this share of the time that it has lasted.
_BACKOFF = 0.125
_LONGEST_PAUSE_S = 0.05


class Mailbox:
    """A group's receives that have yet to be made. A tag's are made in order, as in MPI."""

    def __init__(self, ledger: Ledger, channel: Channel) -> None:
        self._ledger, self._channel = ledger, channel
        self.unmatched: dict[int, deque[Receive]] = {}
        # The one that was served longest ago comes first, so that no sender starves.
        self._senders = [it for it in range(channel.size) if it != channel.rank]
        self._lock = threading.RLock()
        self._poller = Poller(ledger.sources, self.match)

    @property
    def timeout_s(self) -> float:
        seconds = self._channel.timeout_s
        return self._ledger.timeout_s if seconds is None else seconds

    def post(
        self, start: Start, tensors: Sequence[Tensor], source: int | None, tag: int
    ) -> dist.Work:
        if not self._senders:
            raise driftsum.InvalidArgument("a group of one rank has nobody to receive from")
        with self._lock:
            receive = Receive(self, start, tensors, source)
            self.unmatched.setdefault(tag, deque()).append(receive)
            self._ledger.on_afresh.add(self._give_up)
        self._poller.ask()
        return receive

    def match(self, is_waiting: bool = False) -> bool:
        """Makes the receives whose source is known by now. Says whether any are left."""
        with self._lock:
            for tag, queue in list(self.unmatched.items()):
                while queue and (queue[0].made.done() or self._make(queue[0], tag, is_waiting)):
                    queue.popleft()
                if not queue:
                    del self.unmatched[tag]
            if not self.unmatched:
                self._ledger.on_afresh.discard(self._give_up)
            return bool(self.unmatched)

    def withdraw(self, receive: "Receive", error: Exception) -> None:
        with self._lock:
            if not receive.made.done():
                self._channel.abort_attempt(error)
                receive.made.set_exception(error)

    def _make(self, receive: "Receive", tag: int, is_waiting: bool) -> bool:
        try:
            if receive.source is None:
                receive.source = self._next_sender(tag, is_waiting)
            if receive.source is None:
                return False
            work = receive.start(receive.source)
        except Exception as error:
            receive.made.set_exception(error)
        else:
            receive.made.set_result(work)
        return True

    def _next_sender(self, tag: int, is_waiting: bool) -> int | None:
        try:
            found = self._channel.have_sent(self._senders, tag, is_waiting)
        except driftsum.Aborted:
            # A receive from any rank now fails alike, or gives a body its stand-in.
            found = self._senders
        if (sender := next(iter(found), None)) is not None:
            self._senders.remove(sender)
            self._senders.append(sender)
        return sender

    def _give_up(self) -> None:
        text = "the receive was given up by rejoin(), by an iteration's start or end, or by closing"
        with self._lock:
            for receive in [it for queue in self.unmatched.values() for it in queue]:
                if not receive.made.done():
                    receive.made.set_exception(driftsum.Closed(text))


@uncompiled
class Receive(dist.Work):
    """Stands for the `Work` of a receive until that is made, and then passes all on to it."""

    def __init__(
        self, mailbox: Mailbox, start: Start, tensors: Sequence[Tensor], source: int | None
    ) -> None:
        super().__init__()
        self._mailbox, self._start, self.source = mailbox, start, source
        self.made = concurrent.futures.Future[Work]()
        self._stream = torch.cuda.current_stream(tensors[0].device) if tensors[0].is_cuda else None
        self._deadline = math.inf

    def start(self, source: int) -> Work:
        with torch.cuda.stream(self._stream) if self._stream else contextlib.nullcontext():
            return self._start(source)

    def wait(self, timeout: timedelta | None = None) -> bool:
        began, limit_s = time.monotonic(), timeout.total_seconds() if timeout else math.inf
        while not self._is_made(is_waiting=True):
            if (waited_s := time.monotonic() - began) > limit_s:
                raise driftsum.Timeout(f"no message has come in {limit_s:g} s. The receive goes on")
            concurrent.futures.wait([self.made], min(_BACKOFF * waited_s, _LONGEST_PAUSE_S))
        return self.made.result().wait(timeout)

    synchronize = block_current_stream = wait  # type: ignore[assignment]

    def is_completed(self) -> bool:
        return self._is_made(is_waiting=False) and self.made.result().is_completed()

    def is_success(self) -> bool:
        return self.exception() is None

    def exception(self) -> BaseException | None:
        made = self.made
        return (made.exception() or made.result().exception()) if made.done() else None

    def result(self) -> list[Tensor]:
        self.wait()
        return self.made.result().result()

    def _source_rank(self) -> int:
        return -1 if self.source is None else self.source

    source_rank = _source_rank

    def get_future(self) -> torch.futures.Future[list[Tensor]]:
        # C++ sees an exception only if a callback has raised it.
        return self._follow(Work.get_future).then(lambda it: it.value()())

    def get_future_result(self) -> torch.futures.Future[int]:
        def code(outcome: torch.futures.Future[Callable[[], int]]) -> int:
            return code_of(error) if (error := self.made.exception()) else outcome.value()()

        return self._follow(Work.get_future_result).then(code)

    def _follow(self, future_of: Callable[[Work], Any]) -> torch.futures.Future[Any]:
        """A future of a function, which gives the value of the real work's future, or raises."""
        ended: torch.futures.Future[Any] = torch.futures.Future()

        def on_made(made: concurrent.futures.Future[Work]) -> None:
            if made.exception():
                ended.set_result(made.result)
            else:
                future_of(made.result()).add_done_callback(lambda it: ended.set_result(it.wait))

        self.made.add_done_callback(on_made)
        return ended

    def _is_made(self, is_waiting: bool) -> bool:
        """As for any message, the timeout counts from the first wait."""
        seconds = self._mailbox.timeout_s
        self._deadline = min(self._deadline, time.monotonic() + seconds)
        if not self.made.done():
            self._mailbox.match(is_waiting)
        if time.monotonic() > self._deadline:
            text = f"no rank has sent a message with this tag in {seconds:g} s"
            self._mailbox.withdraw(self, driftsum.Timeout(f"{text}. The receive is withdrawn"))
        return self.made.done()
