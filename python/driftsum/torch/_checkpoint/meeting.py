"""How a replica's ranks write one checkpoint when they can make no calls.

After an abort or the loss of a quorum, every call fails, even within a replica. But its ranks all
see the checkpoint's folder, so they pass their few messages as files in the save's subfolder.
"""

import contextlib
import pickle
import secrets
import time
from collections.abc import Callable
from typing import Any

from torch.distributed.checkpoint._storage_utils import _storage_setup
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner

import driftsum
from driftsum.torch._checkpoint.folder import Folder, Save, opened, refresh

_FIRST_POLL_S, _LONGEST_POLL_S = 0.05, 0.5
# How long a rank waits for the rest of its replica to begin. They may be dead, or not be saving.
_ARRIVAL_S = 60.0


class Meeting:
    def __init__(
        self, comm: driftsum.Communicator, folder: Folder, iteration: int, save: Save | None
    ) -> None:
        """Only the replica's first rank has a `save`."""
        self._files, self._folder = opened(folder)
        self._comm, self._iteration, self._save = comm, iteration, save
        self._sign = f".replica-{comm.replica}-meets-here"
        # A killed job may have left a sign too. So an answer names the ranks' own random words.
        self._word = secrets.token_hex(8)
        self._places: set[str] = {f"{self._folder}/{save.name}"} if save else set()
        self._round = 0

    def ask(self, answer: Callable[[Save, list[Any]], Any], own: object = None) -> Any:
        """The first rank answers what all have sent. Raises `Incomplete` if a rank stays away."""
        self._round += 1
        if not self._save:
            return self._send_and_wait(own)
        (place,), size = self._places, self._comm.replica_size or 1
        if self._round == 1:
            self._files.makedirs(place, exist_ok=True)
            self._put(f"{place}/{self._sign}", None)
        paths = [f"{place}/.message-{self._round}-{shard}" for shard in range(1, size)]
        self._wait_for(lambda: all(map(self._files.exists, paths)))
        words, theirs = zip(*map(self._get, paths), strict=True)
        for path in [*paths, f"{place}/{self._sign}"] if self._round == 1 else paths:
            self._files.rm_file(path)
        reply = answer(self._save, [own, *theirs])
        self._put(f"{place}/.answer-{self._round}", (words, reply))
        return reply

    def save(self, state: dict[str, Any], subfolder: str) -> Any:
        """Takes the steps of PyTorch's `save`. Only the first rank gets the metadata."""
        writer: Any = _storage_setup(None, subfolder, reader=False)
        planner, is_first, metadata = DefaultSavePlanner(), bool(self._save), None

        def plan_all(_: Save, plans: list[Any]) -> Any:
            nonlocal metadata
            plans, metadata = planner.create_global_plan(plans)
            return writer.prepare_global_plan(plans)

        try:
            planner.set_up_planner(state, writer.storage_meta(), is_first)
            writer.set_up_storage_writer(is_first)
            plans = self.ask(plan_all, writer.prepare_local_plan(planner.create_local_plan()))
            written = writer.write_data(planner.finish_plan(plans[self._comm.shard]), planner)
            self.ask(lambda _, results: writer.finish(metadata, results), written.wait())
        except OSError:
            if self._is_over():
                raise driftsum.Incomplete("the save was given up, or cancelled") from None
            # Without its ticket the save is over, so the others don't wait for this rank.
            for place in self._places:
                with contextlib.suppress(OSError):
                    self._files.rm_file(f"{place}.ticket")
            raise
        return metadata

    def _send_and_wait(self, own: object) -> Any:
        sent: set[str] = set()
        replies = []

        def is_answered() -> bool:
            if self._round == 1:
                self._places |= self._places_with_a_sign()
            for place in self._places:
                with contextlib.suppress(FileNotFoundError):
                    if place not in sent:
                        sent.add(place)
                        path = f"{place}/.message-{self._round}-{self._comm.shard}"
                        self._put(path, (self._word, own))
                    words, reply = self._get(f"{place}/.answer-{self._round}")
                    if self._word in words:
                        self._places = {place}
                        replies.append(reply)
                        return True
            return False

        self._wait_for(is_answered)
        return replies[0]

    def _places_with_a_sign(self) -> set[str]:
        try:
            paths = [it.rstrip("/") for it in self._files.ls(self._folder, detail=False)]
        except FileNotFoundError:
            return set()
        saves = [it for it in paths if it.startswith(f"{self._folder}/save-{self._iteration}-")]
        for place in saves:
            refresh(self._files, place)
        return {it for it in saves if self._files.exists(f"{it}/{self._sign}")}

    def _wait_for(self, condition: Callable[[], bool]) -> None:
        seconds, pause = self._comm._native.timeout_s(), _FIRST_POLL_S
        deadline = time.monotonic() + (min(seconds, _ARRIVAL_S) if self._round == 1 else seconds)
        while True:
            for folder in (self._folder, *self._places):
                refresh(self._files, folder)
            # Read first, since the last answer is written just before the ticket goes.
            is_over = self._is_over() or time.monotonic() > deadline
            if condition():
                return
            if is_over:
                raise driftsum.Incomplete("a rank of this replica takes no part in the save")
            time.sleep(pause)
            pause = min(2 * pause, _LONGEST_POLL_S)

    def _is_over(self) -> bool:
        tickets = [self._files.exists(f"{place}.ticket") for place in self._places]
        return bool(tickets) and not any(tickets)

    def _put(self, path: str, message: object) -> None:
        self._files.pipe_file(draft := f"{path}.draft", pickle.dumps(message))
        self._files.mv(draft, path)

    def _get(self, path: str) -> Any:
        return pickle.loads(self._files.cat_file(path))
