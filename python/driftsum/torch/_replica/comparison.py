"""Compares the ranks that hold one shard, and decides what follows from a difference.

Faulty memory changes the values of one rank's tensors, seldom. Such a rank is outvoted: it gives
its state up, and is healed. Any other difference is the script's doing, and raises `Diverged`.
"""

import contextlib
import json
import logging
from collections import Counter
from collections.abc import Sequence

import numpy as np

import driftsum
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.guard import Guard
from driftsum.torch._state.digest import Facts, first_difference, number_of, spread, without_values

# A heal is checked in its own attempt. State that it left behind shows only after the next update.
_COMPARED_AFTER_CHANGE = 2
# A script that trains one rank apart looks like faulty memory, except that it does so again.
_MOST_OUTVOTINGS = 2


class Comparison:
    def __init__(self, attempts: Attempts, guard: Guard, peers: Sequence[int], every: int) -> None:
        self._attempts, self._guard, self._every = attempts, guard, every
        comm = attempts.comm
        self._peers = comm.group(peers, name="replica's digests")
        self._world = comm.group(range(comm.world_size), name="replica's verdicts")
        self._epoch, self._changed_at = -1, 0
        self._confirmed_heals = 0
        self._divergence: str | None = None
        self.has_saved = False
        """Whether this rank has written a state for the job that has yet to be compared."""

    def vote(self) -> int | None:
        """This rank's digest, by which other replicas may outvote a state that it saves."""
        attempts = self._attempts
        has_vote = attempts.position.heals == self._confirmed_heals and self._peers.world_size > 1
        if has_vote and attempts.updates.value and not attempts.undo:
            # A state that can't be compared, as after changes between loops, must still be saved.
            with contextlib.suppress(Exception):
                return number_of(self._guard.facts(is_start=False))
        return None

    def vouch(self, digest: int | None) -> None:
        """The state with this `vote` is going to the job's own checkpoint."""
        if digest is not None:
            self._attempts.comm._native.vouch(digest)
            self.has_saved = True

    def is_due(self) -> bool:
        """Besides every so often: if the job has just begun, or a rank may just have been healed.

        All ranks of an attempt get the same answer: each of them has voted in each of its view's
        commits, and any heal needs a new view.
        """
        iteration = self._attempts.updates.value
        if self._attempts.epoch != self._epoch:
            self._epoch, self._changed_at = self._attempts.epoch, iteration
        is_fresh = 0 <= iteration - self._changed_at < _COMPARED_AFTER_CHANGE
        return is_fresh or iteration % self._every == 0

    def differs(self) -> bool:
        """All ranks of an attempt call it, and get the same. If true, the attempt must be empty.

        While they agree, it takes two steps of a few bytes.
        """
        attempts = self._attempts
        facts = self._guard.facts(is_start=attempts.updates.value == 0)
        text, is_final, outvoted = attempts.together(lambda: self._compare(facts))
        self.has_saved = False
        # Of two that differ, either may be the faulty one.
        if self._world.rank in outvoted or (text and len(attempts.present) == 2):
            attempts.comm._native.withdraw(number_of(facts))
        if not text:
            self._confirmed_heals = attempts.position.heals
        elif is_final:
            attempts.at_commit(lambda: setattr(self, "_divergence", text))
        else:
            attempts.at_commit(lambda: self._outvote(outvoted, text))
        return bool(text)

    def raise_if_diverged(self) -> None:
        """Only once the attempt has committed, with no update, is it sure that all ranks know."""
        text, self._divergence = self._divergence, None
        if text:
            raise driftsum.Diverged(
                f"the replicas differ after {self._attempts.updates.value} iterations: {text}. "
                "Give all the same model and settings, pass all that they share as `state`, and "
                "change that only in a deterministic `update`"
            )

    def _compare(self, facts: Facts) -> tuple[str, bool, list[int]]:
        """Gives a difference anywhere in the job, whether that ends it, and this shard's losers."""
        own, text, outvoted = number_of(facts), "", list[int]()
        self._peers.all_reduce(bounds := np.array([own, -own], np.int64), op="max")
        if bounds[0] != -bounds[1]:
            reference, outvoted = self._vote(facts)
            theirs = json.loads(spread(self._peers, json.dumps(facts), reference))
            # A setting that differs is likely why the values do.
            cause = first_difference(without_values(facts), without_values(theirs))
            if name := cause or first_difference(facts, theirs):
                text = (
                    f"{name} is ({facts.get(name, 'missing')}) on rank {self._world.rank}, but "
                    f"({theirs.get(name, 'missing')}) on rank {self._peers.ranks[reference]}"
                )
                if earlier := self._attempts.position.history.outvoted.get(self._world.rank):
                    when = [iteration for _, iteration in earlier]
                    text += f". That rank was outvoted and healed before, at iterations {when}"
        nobody = self._world.world_size
        teller = self._world.rank if text else nobody
        tellers = np.array([nobody if outvoted else teller, teller], np.int64)
        self._world.all_reduce(tellers, op="min")
        if tellers[1] == nobody:
            return "", False, []
        is_final = bool(tellers[0] != nobody)
        return spread(self._world, text, int(tellers[0 if is_final else 1])), is_final, outvoted

    def _vote(self, facts: Facts) -> tuple[int, list[int]]:
        """Gives the replica to compare with, and the ranks that a heal should mend, if any."""
        attempts = self._attempts
        # A rank that has just been healed only repeats its donor's word.
        has_vote = attempts.position.heals == self._confirmed_heals
        table = np.zeros((self._peers.world_size, 3), np.int64)
        table[self._peers.rank] = number_of(facts), number_of(without_values(facts)), has_vote
        self._peers.all_reduce(table, op="max")
        values, forms, have_votes = table[attempts.present].T.tolist()
        votes = Counter(it for it, counts in zip(values, have_votes, strict=True) if counts)
        winner, count = next(iter(votes.most_common(1)), (0, 0))
        if count < 2 or 2 * count <= votes.total():
            return attempts.present[0], []
        losers = [
            self._peers.ranks[replica]
            for replica, value in zip(attempts.present, values, strict=True)
            if value != winner
        ]
        is_accident = attempts.updates.value > 0 and len(set(forms)) == 1
        is_accident = is_accident and not any(map(self._is_repeated, losers))
        return attempts.present[values.index(winner)], losers if is_accident else []

    def _is_repeated(self, rank: int) -> bool:
        attempts = self._attempts
        earlier = attempts.position.history.outvoted.get(rank, [])
        gaps = (attempts.updates.value - at for number, at in earlier if number == attempts.number)
        is_soon = any(0 <= gap <= self._every for gap in gaps)
        return is_soon or len(earlier) >= _MOST_OUTVOTINGS

    def _outvote(self, ranks: list[int], text: str) -> None:
        attempts = self._attempts
        now = attempts.number, attempts.updates.value
        for rank in ranks:
            attempts.position.history.outvoted.setdefault(rank, []).append(now)
        if self._world.rank in ranks:
            logging.getLogger("driftsum").warning(
                "rank %d is outvoted after %d iterations, and takes another replica's state: %s. "
                "Check its host's memory, and that the script changes all replicas alike",
                *(self._world.rank, attempts.updates.value, text),
            )
            attempts.position.has_state = False
            attempts.resign()
