"""One rank's call of `save_checkpoint`. It makes no collective, so any replicas may make it.

All that call it at one point of the script have the same `Occasion`, and learn the rest from the
folder. The first replica that is present writes at once. The others wait while some replica is
writing, and take their turns if none is. If two write after all, that only costs time.
"""

import contextlib
import logging
import math
import os
import pickle
import threading
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import driftsum
from driftsum.torch._checkpoint import order, parts, votes
from driftsum.torch._checkpoint.contents import Contents
from driftsum.torch._checkpoint.folder import (
    PUBLISHED,
    Folder,
    Found,
    Occasion,
    Save,
    absolute,
    make,
    names_in,
    opened,
    probe,
    published_among,
    saves_in,
)

# How long the second replica waits for the first to begin. Any time gives a right checkpoint.
_TURN_S = 3.0
# A save that is quicker than this waits for other replicas' digests, which may never come.
_VOTES_S = 2.0
# If writing is what kills a replica, it must not kill one after the other.
_MOST_WRITERS = 2
# The share of `timeout` for which a rank waits for the rest of its replica to come. They may be
# waiting for it in another call, which can then still be answered.
_ARRIVAL_SHARE = 0.9
# The same, where no agent can say whether they are alive.
_ARRIVAL_ALONE_S = 60.0
# Two ranks that have waited for each other for this long have different folders.
_APART_S = 3.0
_SEEK_EVERY_S = 0.5
_WARN_AFTER_S = 10.0
_BEAT_S = 0.1
# A rank looks at the folder at most once in this time for each rank that may be doing so.
_POLL_S = 0.0005
_RULE = (
    "All ranks of a replica must call it together, and name one folder, which their hosts share. "
    "The folder keeps the checkpoint that it had"
)


class NotTogether(driftsum.ConfigError, OSError):
    """A rank of this replica never calls, or has another disk."""


class _Published(Exception):
    """The checkpoint is whole. The arguments are the replicas that have written it."""


class _GivenUp(Exception):
    """This rank will learn of no whole checkpoint."""


class _Withdrawn(Exception):
    """This replica's save is over, but another's may follow."""


class _Disputed(Exception):
    """The job's two replicas differ, so the folder's checkpoint stays."""


class Call:
    _expects_votes = True
    """False while this process's last save has waited for other replicas' digests in vain."""

    def __init__(
        self,
        comm: driftsum.Communicator,
        contents: Contents | None,
        folder: Folder,
        occasion: Occasion,
        present: Sequence[int] | None,
    ) -> None:
        """Without `contents` this rank can only wait for another replica's save.

        `present` is None if the job can't go on, and this replica writes by itself.
        """
        self._comm, self._contents, self._occasion = comm, contents, occasion
        self._size, self._timeout = comm.replica_size or 1, comm._native.timeout_s()
        self._name, (self._files, self._folder) = absolute(folder), opened(folder)
        self._present, self._is_alone = list(present or [comm.replica]), present is None
        self._is_first = self._present[0] == comm.replica
        others = set(self._present) - {comm.replica}
        self._other = others.pop() if len(others) == 1 == len(self._present) - 1 else None
        """The other replica, if there are two."""
        self._voters = len(self._present)
        self._disputed = "-".join(map(str, ["disputed", *occasion]))
        self._began = self._changed_at = time.monotonic()
        # The save that is being written, and all that have been.
        self._writing: Found | None = None
        self._tried: set[str] = set()
        self._has_warned, self._sought_at = False, self._began
        # When each shard's rank has said that it waits for this one.
        self._seekers: dict[int, list[float]] = {}
        comm._native.seek([])
        self._is_outvoted = False
        self.digest: Callable[[], int | None] = lambda: None
        """Of what this rank must have alike with all replicas."""
        self.keeps_the_old = False
        """Whether other ranks may still be loading the checkpoint that this one replaces."""

    def run(self) -> bool:
        """Says whether the checkpoint is whole, and this replica's to report."""
        try:
            with self._excused():
                while True:
                    self._act()
                    self._pause(self._comm.world_size)
        except _Published as writers:
            own = self._comm.replica
            return own in writers.args or (self._is_first and own in self._present)
        except _Disputed:
            raise self._keep_both() from None
        except OSError as error:
            # It must not end one replica after the other, and the job with them.
            if not self._is_alone if isinstance(error, NotTogether) else self._is_first:
                raise
            why = repr(error)
        except _GivenUp as error:
            why = str(error)
        if not self._comm.shard:
            warnings.warn(
                f"replica {self._comm.replica} can't confirm that the checkpoint of iteration "
                f"{self._occasion.iteration} was written to {self._name}: {why}",
                stacklevel=4,
            )
        return False

    def _keep_both(self) -> driftsum.Diverged:
        """Either may be the last sound copy, so each replica writes its own to a subfolder."""
        both = os.path.join(self._name, self._disputed)
        own = os.path.join(both, f"replica-{self._comm.replica}")
        Call(self._comm, self._contents, own, self._occasion, None).run()
        # The first to raise may end the job, and the other's save with it.
        other = f"{self._folder}/{self._disputed}/replica-{self._other}"
        with self._excused():
            self._changed_at = time.monotonic()
            while self._other in self._present and ".metadata" not in names_in(self._files, other):
                if time.monotonic() - self._changed_at > self._timeout:
                    break
                self._pause(self._comm.world_size)
                self._ask_who_is_present()
        return driftsum.Diverged(
            f"the two replicas differ after {self._occasion.iteration} iterations, so {self._name} "
            f"keeps the checkpoint that it had. Each has saved its own state in {both}. Check the "
            "hosts' memory, and that the script changes both alike"
        )

    def _survey(self) -> dict[Found, set[str]]:
        """This occasion's saves, with the names in each. It raises once the outcome is known."""
        # In this order, since a writer may leave the job as soon as it has published.
        self._ask_who_is_present()
        saves = saves_in(self._files, self._folder)
        same = {
            it: names_in(self._files, f"{self._folder}/{it.name}")
            for it in saves
            if it.occasion == self._occasion
        }
        if writers := [it.replica for it, names in same.items() if PUBLISHED in names]:
            raise _Published(*writers)
        if self._other is not None and self._disputed in names_in(self._files, self._folder):
            raise _Disputed
        if self._has_later(saves):
            raise _GivenUp("the folder has a later save")
        if self._comm.replica in (failed := [it.replica for it in same if it.has_failed]):
            raise OSError(f"a rank of this replica has failed to save in {self._name}. {_RULE}")
        if failed and not self._is_alone:
            raise _GivenUp(f"replica {failed[0]} has failed to write it")
        return same

    def _act(self) -> None:
        """Does whatever the folder now calls for."""
        saves = self._survey()
        lost = {it.name for it in saves if it.replica not in self._present and not self._is_alone}
        begun = [it for it in saves if it.has_ticket and it.replica in self._present]
        ours = [it for it in begun if it.replica == self._comm.replica]
        self._tried |= lost
        if ours and ours[0].name not in self._tried:
            self._help(ours[0].name)
        elif under_way := [it for it in begun if not self._lacking("here", saves[it])]:
            if self._writing != under_way[0] and not ours:
                self._vote(under_way[0].name)
            self._wait_for(under_way[0])
        elif ours:
            self._await_arrival(self._lacking("here", saves[ours[0]]))
        else:
            self._take_a_turn(lost)

    def _ask_who_is_present(self) -> None:
        if (away := self._comm._native.say_writing(True)) is None or self._is_alone:
            self._present, self._is_alone = [self._comm.replica], True
        else:
            out = {rank // self._size for rank in away}
            self._present = [it for it in self._present if it not in out]

    def _has_later(self, saves: list[Found]) -> bool:
        """Whether the job may have made one of them after this one, as if this rank was paused."""
        known = order.of(self._name, saves)
        return any(self._is_later(it, known) for it in saves)

    def _is_later(self, other: Found, known: order.Order) -> bool:
        ours, theirs = self._occasion, other.occasion
        if theirs and theirs.run == ours.run:
            return theirs.commits > ours.commits
        is_out = self._is_alone or self._comm.replica not in self._present
        return other.iteration > ours.iteration and (
            is_out or not known.precedes(other.name, self._comm._hooks.voted_at)
        )

    def _is_of_this_run(self, save: Found) -> bool:
        return save.occasion is not None and save.occasion.run == self._occasion.run

    def _in_doubt(self, saves: list[Found]) -> set[str]:
        """Other runs' saves of more iterations, which only a clock shows to be earlier."""
        ours, known = self._occasion, order.of(self._name, saves)
        ended = [it for it in saves if not (it.has_ticket or it.has_failed)]
        others = [it for it in ended if not self._is_of_this_run(it)]
        longer = {it.name for it in others if it.iteration > ours.iteration}
        return {it for it in longer if not known.surely_precedes(it, self._comm._hooks.voted_at)}

    def _replaced(self, saves: list[Found]) -> set[str]:
        """Other runs' saves that an earlier save has spared. This one may need their room."""
        ended = [it for it in saves if not (it.has_ticket or it.has_failed)]
        others = {it.name for it in ended if not self._is_of_this_run(it)}
        if self.keeps_the_old or not others or len(ended) < 2:
            return set()
        if not (current := published_among(self._files, self._folder, ended)):
            return set()
        kept = self._in_doubt(saves) if self._is_of_this_run(current) else set()
        return others - kept - {current.name}

    def _wait_for(self, save: Found) -> None:
        if self._writing != save:
            self._writing, self._changed_at = save, time.monotonic()
        if time.monotonic() - self._changed_at < self._timeout:
            return
        if (len(self._present) - 1) * self._size < self._comm.world_size - self._comm.max_missing:
            raise driftsum.Timeout(
                f"save_checkpoint has timed out while replica {save.replica} was writing. "
                "Check its disk: `timeout` must cover the writing",
                ranks=range(save.replica * self._size, (save.replica + 1) * self._size),
            )
        self._present.remove(save.replica)

    def _take_a_turn(self, lost: set[str]) -> None:
        """Nobody is writing. `lost` are the saves of replicas that have gone since they began."""
        if self._writing:
            self._writing, self._changed_at = None, time.monotonic()
        comm, idle_s = self._comm, time.monotonic() - self._changed_at
        earlier = sum(it < comm.replica for it in self._present)
        if comm.replica not in self._present:
            raise _GivenUp("this replica has lost a rank, or was dropped")
        if not self._is_alone and len(self._tried) >= _MOST_WRITERS:
            raise _GivenUp("its writers were lost")
        if self._is_outvoted:
            if idle_s > min(self._timeout * _ARRIVAL_SHARE, _ARRIVAL_ALONE_S):
                raise _GivenUp("most replicas have another state, and none of them has written it")
            return
        if not self._contents and (not earlier or idle_s > self._timeout * _ARRIVAL_SHARE):
            raise _GivenUp("only the first replica has the job's initial weights")
        if not self._contents or idle_s < _TURN_S * math.log2(1 + earlier):
            return
        make(self._files, self._folder)
        if comm.shard:
            # If the first rank can't write here, it can't tell the others so.
            probe(self._files, self._folder)
            return self._await_arrival([0])
        self._lead(self._contents, lost)

    def _lead(self, contents: Contents, lost: set[str]) -> None:
        """The first rank's work."""
        save = Save(self._name, self._occasion.iteration, (self._occasion, self._comm.replica))
        self._tried.add(save.name)
        try:
            found = save.announce()
            if self._has_later(found) or not save.may_begin(is_confirmed=True):
                return
            rivals = {it.name for it in found if it.occasion == self._occasion}
            save.make_room(self._replaced(found))
            save.spare(rivals - lost | self._in_doubt(found))
            self._post(save.name, "here-0", None)
            part = parts.Part(contents, 0, self._size)
            if self._size > 1:
                self._post(save.name, "offer", part.offer())
            self._vote(save.name)
            written: list[Any] = [part.write(os.path.join(self._name, save.name), {})]
            while self._lacking("part", (names := self._look_into(save.name)) | {".part-0"}):
                self._await_arrival(self._lacking("here", names))
            written += [self._read(save.name, f"part-{it}") for it in range(1, self._size)]
            if errors := [it for it in written if isinstance(it, OSError)]:
                raise errors[0]
            self._await_votes(save.name)
            metadata = parts.join(os.path.join(self._name, save.name), written)
            # If another replica has been quicker, ranks may be loading its files already.
            self._survey()
            save.publish(metadata, self.keeps_the_old)
        except (_Published, _GivenUp, _Withdrawn, _Disputed):
            pass
        except Exception as error:
            if not (isinstance(error, OSError) and save.is_cancelled()):
                save.close(has_failed=not isinstance(error, NotTogether))
                raise
        finally:
            save.close()

    def _help(self, name: str) -> None:
        """Any other rank's work. The first then publishes the save, or says that it has failed."""
        assert self._contents, "the ranks of a replica have the job's weights together"
        self._tried.add(name)
        try:
            self._post(name, f"here-{self._comm.shard}", None)
            part = parts.Part(self._contents, self._comm.shard, self._size)
            while ".offer" not in self._look_into(name):
                pass
            self._vote(name)
            written = part.write(os.path.join(self._name, name), self._read(name, "offer"))
            self._post(name, f"part-{self._comm.shard}", written)
        except (_Published, _GivenUp, _Withdrawn, _Disputed):
            pass
        except Exception as error:
            if f"{name}.ticket" in names_in(self._files, self._folder):
                news = OSError(f"rank {self._comm.rank} has failed to save: {error!r}")
                try:
                    self._post(name, f"part-{self._comm.shard}", news)
                except OSError:
                    # A rename needs no room on the disk.
                    self._files.mv(f"{self._folder}/{name}.ticket", f"{self._folder}/{name}.failed")
                raise

    def _vote(self, name: str) -> None:
        comm = self._comm
        if len(self._present) > 1 and comm.replica in self._present[: votes.MOST_VOTERS]:
            is_edited = bool(self._contents and self._contents.is_edited)
            vote = votes.name_of(comm.shard, comm.replica, self.digest(), is_edited)
            with contextlib.suppress(OSError):
                self._files.pipe_file(f"{self._folder}/{name}/{vote}", b"")

    def _await_votes(self, name: str) -> None:
        voters = min(len(self._present), votes.MOST_VOTERS) * self._size
        while len(self._present) > 1:
            names = names_in(self._files, f"{self._folder}/{name}")
            verdict = votes.verdict(names, self._comm.replica, self._size, self._voters)
            if verdict is votes.Verdict.DISPUTED:
                self._files.makedirs(both := f"{self._folder}/{self._disputed}", exist_ok=True)
                # An object store has no empty folders.
                self._files.pipe_file(f"{both}/.begun", b"")
                raise _Disputed
            if verdict is votes.Verdict.OUTVOTED:
                self._is_outvoted = True
                logging.getLogger("driftsum").warning(
                    "replica %d leaves the checkpoint in %s to another, since most replicas have "
                    "another state. Check its hosts' memory, and that the script changes all alike",
                    *(self._comm.replica, self._name),
                )
                raise _Withdrawn
            is_over = verdict is votes.Verdict.UPHELD or votes.count(names) >= voters
            if is_over or not Call._expects_votes or time.monotonic() - self._began > _VOTES_S:
                Call._expects_votes = is_over or votes.count(names) > self._size
                return
            self._pause(self._size)

    def _look_into(self, name: str) -> set[str]:
        """The names in this replica's subfolder, after a pause."""
        self._pause(self._size)
        for save, names in self._survey().items():
            if save.name != name or not save.has_ticket:
                continue
            absent = self._lacking("here", names)
            if self._comm.replica in self._present:
                if not absent:
                    self._wait_for(save)
                return names
            # A rank that holds a step up is excused for half of `timeout`, and then dropped.
            if time.monotonic() - self._changed_at > self._timeout / 2:
                self._refuse(absent)
        raise _Withdrawn

    def _lacking(self, kind: str, names: set[str]) -> list[int]:
        return [shard for shard in range(self._size) if f".{kind}-{shard}" not in names]

    def _await_arrival(self, shards: list[int]) -> None:
        waited_s, limit_s = time.monotonic() - self._changed_at, self._timeout * _ARRIVAL_SHARE
        if waited_s > (min(limit_s, _ARRIVAL_ALONE_S) if self._is_alone else limit_s):
            self._refuse(shards)
        if shards and time.monotonic() - self._sought_at > _SEEK_EVERY_S:
            self._seek(shards)
        if shards and waited_s > _WARN_AFTER_S and not self._has_warned:
            self._has_warned = True
            logging.getLogger("driftsum").warning("%s. %s", self._absence(shards), _RULE)

    def _seek(self, shards: list[int]) -> None:
        """Tells the absent that this rank awaits them, and raises if they keep saying the same."""
        self._sought_at = now = time.monotonic()
        for rank in self._comm._native.seek(self._ranks(shards)):
            self._seekers.setdefault(rank % self._size, []).append(now)
        heard = {it: self._seekers.get(it, [now]) for it in shards}
        self._refuse([it for it, at in heard.items() if len(at) > 2 and now - at[0] > _APART_S])

    def _refuse(self, shards: list[int]) -> None:
        if shards:
            raise NotTogether(f"{self._absence(shards)}. {_RULE}", ranks=self._ranks(shards))

    def _absence(self, shards: list[int]) -> str:
        return f"ranks {self._ranks(shards)} have not come to save_checkpoint in {self._name}"

    def _ranks(self, shards: list[int]) -> list[int]:
        return [self._comm.replica * self._size + it for it in shards]

    def _post(self, name: str, what: str, message: object) -> None:
        self._files.makedirs(subfolder := f"{self._folder}/{name}", exist_ok=True)
        self._files.pipe_file(draft := f"{subfolder}/.{what}.draft", pickle.dumps(message))
        self._files.mv(draft, f"{subfolder}/.{what}")

    def _read(self, name: str, what: str) -> Any:
        return pickle.loads(self._files.cat_file(f"{self._folder}/{name}/.{what}"))

    def _pause(self, ranks: int) -> None:
        time.sleep(max(ranks * _POLL_S, min((time.monotonic() - self._began) / 50, 0.5)))

    @contextlib.contextmanager
    def _excused(self) -> Iterator[None]:
        """The agent drops no rank as late that keeps saying so. One whose disk hangs must stop."""
        ended, native = threading.Event(), self._comm._native

        def keep_saying_so() -> None:
            while not ended.wait(_BEAT_S):
                if time.monotonic() - self._changed_at < self._timeout:
                    native.say_writing(True)

        (
            thread := threading.Thread(target=keep_saying_so, name="driftsum-beat", daemon=True)
        ).start()
        try:
            yield
        finally:
            ended.set()
            thread.join()
            native.say_writing(False)
