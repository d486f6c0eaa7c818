"""Ties checkpoints to a `Replica`'s loops."""

import logging
import warnings
from collections import Counter
from collections.abc import Callable

from driftsum.torch._backend.policy import Phase
from driftsum.torch._checkpoint.contents import Contents
from driftsum.torch._checkpoint.folder import Folder, Occasion, absolute
from driftsum.torch._checkpoint.save import Call, NotTogether
from driftsum.torch._checkpoint.turns import Turns
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.position import THE_JOBS_FILE, THE_SCRIPT, TORN, TRAIN
from driftsum.torch._replica.resuming import Resuming
from driftsum.torch._state.carried import state_now
from driftsum.torch._state.digest import number_of

_LOADED = -1
_log = logging.getLogger("driftsum")


def tell_of_two_checkpoints(folder: Folder, named: int, own: int) -> None:
    _log.warning(
        "%s has iteration %d, and the job's own checkpoint has come to %d. It resumes from "
        "the later. To go back, give DRIFTSUM_CHECKPOINTS an empty folder",
        *(folder, named, own),
    )


class Saving:
    def __init__(
        self,
        attempts: Attempts,
        contents: Contents,
        initial: InitialWeights,
        resuming: Resuming,
    ) -> None:
        self._attempts, self._contents, self._initial = attempts, contents, initial
        self._resuming = resuming
        # What the script has asked to start from, while this rank had yet to take the job's state.
        self._unread: Folder | None = None
        self.turns = Turns(attempts.comm, attempts.agree, attempts.number)
        self.digest: Callable[[], int | None] = lambda: None

    def save(self, folder: Folder) -> bool:
        attempts, comm, iteration = (
            self._attempts,
            self._attempts.comm,
            self._attempts.updates.value,
        )
        place = self._resuming.reach_save() if attempts.position.has_state else None
        if not attempts.position.has_state or self._resuming.is_replaying:
            return False
        if attempts.position.is_torn:
            # An error would hide the one that the script is handling.
            warnings.warn(f"{folder} keeps the checkpoint that it had: {TORN}", stacklevel=3)
            return False
        self._contents.loops = attempts.position.past(
            attempts.number, iteration, place, self._resuming.notes
        )
        self._contents.commit = comm._native.last_commit()
        policy, uses, name = attempts.policy, self._uses(), absolute(folder)
        attempt = attempts.epoch + 1 if policy.phase is Phase.BODY else 0
        occasion = Occasion(iteration, *comm._native.last_commit(), attempt, uses[name, attempt])
        has_weights = self._initial.are_spread or iteration > 0 or comm.replica == 0
        present = None if attempts.is_cut_off else attempts.present
        call = Call(comm, self._contents if has_weights else None, folder, occasion, present)
        call.digest = self.digest
        call.keeps_the_old = uses[name, _LOADED] > 0
        uses[name, attempt] += 1
        phase, policy.phase = policy.phase, Phase.BETWEEN
        calls, stretch, policy.results.stretch = policy.all_calls, policy.results.stretch, None
        try:
            if phase is not Phase.BODY:
                attempts.sharded.reshard()
            with attempts.as_committed() as self._contents.state_of:
                return call.run()
        except NotTogether:
            # The other ranks have not counted it.
            uses[name, attempt] -= 1
            raise
        finally:
            policy.phase, self._contents.state_of = phase, state_now
            policy.results.stretch = stretch
            if stretch:
                stretch.own_calls += policy.all_calls - calls

    def load(self, folder: Folder) -> None:
        attempts, position = self._attempts, self._attempts.position
        if not position.has_state:
            if position.here.replica != attempts.number:
                self._unread = absolute(folder)
            return
        attempts.sharded.reshard()
        self._contents.load(folder, position.changing_state())
        self._uses()[absolute(folder), _LOADED] += 1
        self._resuming.begin(*position.resume(attempts.number, self._contents.loops))
        self._initial.are_spread = True
        iteration = attempts.updates.value
        position.source = number_of([iteration, self._contents.commit]) if iteration else THE_SCRIPT

    def load_if_later(self) -> None:
        """After a heal. If that came from the job's own checkpoint, the script's may be later."""
        attempts, position, folder = self._attempts, self._attempts.position, self._unread
        is_resuming = attempts.comm._native.has_resumed() and not position.has_committed
        is_ours = (position.job or position.here).replica == attempts.number
        if not (folder and is_resuming and is_ours and position.source == THE_JOBS_FILE):
            return
        own = position.furthest(attempts.number, attempts.updates.value)
        try:
            named = self._contents.iteration_in(folder)
        except Exception as error:
            _log.warning("resumes from its own checkpoint, and can't read %s: %r", folder, error)
            return
        if attempts.comm.rank == 0 and named != own:
            tell_of_two_checkpoints(folder, named, own)
        if named > own:
            position.forget(attempts.number)
            self.load(folder)
            if position.here.kind == TRAIN:
                position.history.starts[attempts.number] = attempts.updates.value
            self._resuming.open(position.here)

    def note_modes(self) -> None:
        self._contents.note_modes()

    def _uses(self) -> Counter[tuple[str, int]]:
        position, commit = self._attempts.position, self._attempts.comm._native.last_commit()
        if position.folder_uses[0] != commit:
            position.folder_uses = commit, Counter()
        return position.folder_uses[1]
