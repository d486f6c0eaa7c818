"""Until the first replica has spread its initial weights, no other replica's can stand for them.

A script may read pretrained weights on that replica alone. So the job waits for it, and a heal
leaves its weights alone. Tensors that an earlier `Replica` has trained are the donor's, unless the
script has since written to them on the first replica and not on the donor.
"""

import hashlib
import time
import warnings
from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor

import driftsum
from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.weak_model import version_of
from driftsum.torch._state.carried import has_values, local

_IN_DOUBT = (
    "the first replica was restarted before it had spread its initial weights. The script reads "
    "comm.joined_late, and so may have skipped the lines that read them"
)


class InitialWeights:
    def __init__(self, attempts: Attempts, model: nn.Module) -> None:
        self._attempts, self._comm, self._model = attempts, attempts.comm, model
        is_alone = self._comm.world_size == self._comm.replica_size
        earlier = {it for own in attempts.position.models for _, it in own.named_tensors()}
        self._inherited = {name for name, it in self._tensors().items() if it in earlier}
        changed = self._changed_again()
        self._copies = {
            name
            for name, it in self._tensors().items()
            if changed and name not in self._inherited and _hash(it) in changed
        }
        self._are_spread = is_alone or earlier.issuperset(model.parameters())
        ends = {it: at for own in attempts.position.models for it, at in own.versions_at_end()}
        self._versions = {name: ends.get(it) for name, it in self._tensors().items()}
        self._written: set[str] = set()
        self.unwritten: list[str] = []
        """The inherited tensors that this rank's script has left as their last loop did."""
        self._ddp_error = attempts.policy.spread_by_replica(model.modules())
        self._as_built = self._hashes() if self._ddp_error else {}
        self._deadline: float | None = None
        self._are_in_doubt = self._are_lost = self._are_overdue = False

    @property
    def are_spread(self) -> bool:
        """Whether this rank has the weights to start from, as an earlier `Replica`'s are."""
        return self._are_spread

    @are_spread.setter
    def are_spread(self, are_spread: bool) -> None:
        if are_spread:
            self._check_ddp()
            self._versions, self._written, self.unwritten = {}, set(), []
        self._are_spread = are_spread

    def note_spread(self) -> None:
        if self._ddp_error and self._as_built == self._hashes():
            self._ddp_error = None
        self.are_spread = True

    def _check_ddp(self) -> None:
        """If a death has cut DDP's broadcast short, only ranks that didn't need it may go on.

        The others' scripts may have copied the wrong weights since, as for a teacher.
        """
        if self._ddp_error:
            raise driftsum.ConfigError(
                "a rank was lost while DDP spread its initial weights, and this one may have built "
                "others than the first. Start it again"
            ) from self._ddp_error

    def note_writes(self) -> None:
        """As the script opens a loop."""
        known = {name: it for name, it in self._versions.items() if it is not None}
        now = {name: version_of(it) for name, it in self._tensors().items()} if known else {}
        self.unwritten = [name for name, it in known.items() if now.get(name) == it]
        self._written = known.keys() - self.unwritten

    def note_earlier_models(self) -> None:
        """After a heal from a job that waits for this process to build its next model."""
        for model in self._attempts.position.models:
            model.as_healed = {name: _hash(it) for name, it in model.named_tensors()}

    def _changed_again(self) -> set[bytes]:
        """The hashes, before and after, of the tensors that the script has changed since then.

        The donor had made that change already, so a copy of either is not what the script means.
        """
        found = set[bytes]()
        for model in self._attempts.position.models:
            before, model.as_healed = model.as_healed, {}
            for name, tensor in model.named_tensors():
                if before.get(name) and (now := _hash(tensor)) not in (before[name], b""):
                    found |= {before[name], now}
        return found

    def heal(self, load: Callable[[], None], are_spread: bool, unwritten: list[str]) -> None:
        """`load` takes the state of a donor, of which the other two speak."""
        if are_spread:
            self._check_ddp()
        read_here = self._written.intersection(unwritten)
        if not unwritten:
            self._versions, self._written = {}, set()
        self._are_spread, self.unwritten = are_spread, unwritten
        if self._comm.replica or (are_spread and not read_here):
            return load()
        theirs = self._inherited - read_here if read_here else self._inherited | self._copies
        # A replacement has left out the collectives that make shards, which all replicas share.
        is_replacement = self._comm._joined_late
        own = {
            name: local(it).to("cpu", copy=True)
            for name, it in self._tensors().items()
            if name not in theirs and not (is_replacement and isinstance(it, DTensor))
        }
        load()
        # It has made them from an earlier model that it never had: see `Healing.load`.
        if self._attempts.number > 1 and any(it.isnan().any() for it in own.values()):
            return
        for name, tensor in self._tensors().items():
            if name not in own or own[name].shape != local(tensor).shape:
                continue
            if not (is_replacement and self._comm._was_asked_if_late):
                local(tensor).copy_(own[name])
            elif isinstance(tensor, nn.Parameter):
                # The script may have skipped the lines that read them, on this replica or on all.
                # If only this one reads them, it has now built just what the others have.
                is_first = self._attempts.number == 1
                self._are_in_doubt |= is_first or not torch.equal(local(tensor).cpu(), own[name])
        if self._are_in_doubt and self._attempts.number > 1:
            # To end the job would lose what the earlier `Replica`s have trained.
            self._are_in_doubt = False
            warnings.warn(f"{_IN_DOUBT}. The job goes on with the other replicas'", stacklevel=1)

    def are_awaited(self) -> bool:
        """All ranks of an attempt at iteration 0 ask. If so, the attempt runs no body."""
        self._deadline = self._deadline or time.monotonic() + self._comm._native.timeout_s()
        is_late, self._are_overdue = time.monotonic() > self._deadline, False
        flags = np.array([not self.are_spread, is_late, self._are_in_doubt], np.uint8)
        self._attempts.together(lambda: self._comm.all_reduce(flags, op="max"))
        are_needed, is_late, self._are_lost = map(bool, flags)
        if self._are_lost:
            return True
        if not are_needed or self._attempts.present[0] == 0:
            return False
        self._are_overdue = is_late
        return True

    def raise_if_lost(self) -> None:
        """Only once an attempt has committed is it sure that all ranks know."""
        if self._are_overdue:
            self._deadline, self._are_overdue = None, False
            raise driftsum.Timeout(
                "iteration 0 has timed out waiting for the first replica, whose initial weights "
                "the job starts from. Start it, or raise DRIFTSUM_TIMEOUT. To start without it, "
                "have every rank call load_checkpoint",
                ranks=range(self._comm.replica_size or 1),
            )
        if self._are_lost:
            raise driftsum.StateLost(f"{_IN_DOUBT}. Start the job afresh")

    def _hashes(self) -> dict[str, bytes]:
        return {name: _hash(it) for name, it in self._tensors().items()}

    def _tensors(self) -> dict[str, Tensor]:
        return dict([*self._model.named_parameters(), *self._model.named_buffers()])


def _hash(tensor: Tensor) -> bytes:
    if not has_values(part := local(tensor)):
        return b""
    return hashlib.sha1(as_bytes(part.cpu().contiguous()).data, usedforsecurity=False).digest()
