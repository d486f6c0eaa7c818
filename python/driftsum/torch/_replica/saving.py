"""Ties checkpoints to a `Replica`'s loops."""

import contextlib
from collections.abc import Iterator

import torch.distributed as dist

from driftsum.torch._backend.policy import Phase
from driftsum.torch._checkpoint.contents import Contents
from driftsum.torch._checkpoint.folder import Folder
from driftsum.torch._checkpoint.leftovers import Found, Leftovers
from driftsum.torch._checkpoint.roll_call import RollCall
from driftsum.torch._checkpoint.save import Checkpoints
from driftsum.torch._checkpoint.turns import Turns
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.resuming import Resuming


class Saving:
    def __init__(
        self,
        attempts: Attempts,
        group: dist.ProcessGroup | None,
        contents: Contents,
        initial: InitialWeights,
        resuming: Resuming,
    ) -> None:
        self._attempts, self._contents, self._initial = attempts, contents, initial
        self._resuming = resuming
        comm, agree, number = attempts.comm, attempts.agree, attempts.number
        self.turns = Turns(comm, agree, number)
        self._leftovers = Leftovers(comm)
        self._found: Found | None = None
        self._roll_call = RollCall(comm, agree, number, self._leftovers)
        self._checkpoints = Checkpoints(comm, group, self._roll_call, self.turns, contents)

    def save(self, folder: Folder) -> bool:
        attempts, policy, iteration = self._attempts, self._attempts.policy, self._attempts.updates
        if not attempts.position.has_state or self._resuming.is_replaying:
            return False
        self._contents.loops = attempts.position.past(attempts.number, iteration.value)
        phase, policy.phase = policy.phase, Phase.BETWEEN
        try:
            if phase is not Phase.BODY:
                attempts.sharded.reshard()
            is_aborted = phase is not Phase.BODY and attempts.current and not attempts.has_committed
            are_spread = self._initial.are_spread or iteration.value > 0
            return self._checkpoints.save(
                folder,
                iteration.value,
                None if attempts.is_cut_off else attempts.present,
                has_weights=are_spread or attempts.comm.replica == 0,
                group_works=bool(attempts.agree) or not (attempts.is_cut_off or is_aborted),
                phase=phase,
            )
        finally:
            policy.phase = phase

    def load(self, folder: Folder) -> None:
        if self._attempts.position.has_state:
            self._attempts.sharded.reshard()
            self._contents.load(folder)
            past = self._attempts.position.resume(self._attempts.number, self._contents.loops)
            self._resuming.begin(past)
            self._initial.are_spread = True

    def note_modes(self) -> None:
        self._contents.note_modes()

    def before_body(self) -> None:
        assert self._attempts.current, "an attempt is open"
        self._found = self._leftovers.find(self._attempts.current.number)

    @contextlib.contextmanager
    def body(self) -> Iterator[None]:
        try:
            yield
            self._roll_call.end_body()
        finally:
            self._roll_call.left_in_body.clear()

    def after_attempt(self) -> None:
        found, self._found = self._found, None
        if found is not None and self._attempts.has_committed:
            self._leftovers.end(found)
