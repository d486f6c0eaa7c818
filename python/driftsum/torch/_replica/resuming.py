"""A script that has loaded a checkpoint goes through the loops before it as a replacement does.

The code between those loops has had its effect in the run that wrote the checkpoint, as in filling
a reference model or stepping a scheduler. A heal undoes its second run in a replacement. Here the
process keeps a copy of its state, and takes that back at the place of the save.
"""

import itertools
from collections.abc import Callable
from typing import Any

from torch import nn
from torch.optim import Optimizer

import driftsum
from driftsum.torch._replica import old_files
from driftsum.torch._replica.fsdp import ShardedModules
from driftsum.torch._replica.position import TRAIN, WAIT, Loop, SavePlace
from driftsum.torch._state.carried import SharedState, groups_of
from driftsum.torch._state.digest import Facts


class Resuming:
    def __init__(
        self,
        shared: SharedState,
        sharded: ShardedModules,
        parts: list[Any],
        facts: Callable[[], Facts],
    ) -> None:
        """`parts` are those of the state. `facts` describes what all replicas share of it."""
        self._shared, self._sharded, self._parts, self._facts = shared, sharded, parts, facts
        self.iteration: int | None = None
        """While the script is between such loops: the iteration at which the last one ended."""
        self._past: dict[Loop, int] = {}
        self._place: SavePlace | None = None
        self._kept: list[Any] | None = None
        self._loaded: list[Any] = []
        # Between loops: the last loop with the number of saves since, and the facts at its end.
        self._here: SavePlace | None = None
        self._ended_with: Facts | None = None
        self.notes: dict[str, list[str]] = {}
        """For a checkpoint: the optimizers' settings as the last training loop `began`, and what
        has `changed` between the last loop's end and the save.
        """
        self._files_notes: dict[str, list[str]] = {}

    @property
    def is_replaying(self) -> bool:
        """Whether the script may have made changes that are to be undone."""
        return self._kept is not None

    def begin(
        self, past: dict[Loop, int], place: SavePlace | None, notes: dict[str, list[str]]
    ) -> None:
        """After a load. `past` has the loops that the checkpoint has behind it, with their ends."""
        self._past, self._place, self._kept, self.iteration = past, place, None, None
        self._loaded = self._settings() if past else []
        self._files_notes = notes

    def open(self, loop: Loop) -> None:
        self._check_skipped_save(loop)
        self._here, self.iteration = None, self._past.get(loop)
        if loop.kind == TRAIN:
            self.notes["began"] = [
                repr(it) for owner, _, it in self._settings() if type(owner) is dict
            ]
        if self.iteration is not None and self._kept is None:
            self._sharded.reshard()
            self._kept = copy_of(self._shared.save())
        elif self.iteration is None:
            # A checkpoint records no wait, so more of its past may follow one.
            self._take_back(is_final=loop.kind != WAIT)

    def close(self, loop: Loop) -> None:
        self._reach(SavePlace(loop, 0))
        is_last = self._place and self._place.loop == loop
        self._ended_with = None if self.is_replaying and not is_last else self._facts()

    def reach_save(self) -> SavePlace | None:
        """Gives the place to store, if the script is between loops.

        A resumed script may not come to this save, as if a clock decides. So wherever the state
        is still that of the loop's end, that is the place.
        """
        if not self._here:
            return None
        self._reach(here := self._here._replace(saves=self._here.saves + 1))
        if self.is_replaying:
            return here
        self.notes["changed"] = self._changed()
        return here if self.notes["changed"] else here._replace(saves=0)

    def _changed(self) -> list[str]:
        """Since the last loop's end."""
        now, then = self._facts(), self._ended_with or {}
        return [it for it in now | then if now.get(it) != then.get(it)]

    def _check_skipped_save(self, loop: Loop) -> None:
        """Its changes since the last loop will be undone, which is right only for the earlier.

        The replay has begun from the save's state. If that has a changed part of `state`, such as
        a scheduler or a best loss, the same lines may well change other things.
        """
        here, place, before = self._here, self._place, self._files_notes.get("changed")
        if not (self.is_replaying and before and here and place and here.loop == place.loop):
            return
        if any(it.startswith("state[") for it in before):
            return
        if later := [it for it in self._changed() if it not in before]:
            raise driftsum.ConfigError(
                f"the script has come to {loop} without the save that it resumes from, and has "
                f"changed {later[0]}, which that save lacks. Make that call of save_checkpoint() "
                "again, where it writes nothing, or save before any change between loops"
            )

    def _reach(self, place: SavePlace) -> None:
        self._here = place
        if place == self._place:
            self._take_back(is_final=True)

    def _take_back(self, is_final: bool) -> None:
        """The copy has the script's changes from before its first loop, which are meant to stay.

        But those may also be the first epoch's settings. So the file's own value holds wherever
        the replay has arrived at it, or has changed it to what the file's last loop began with.
        """
        if self._kept is None:
            return
        self._sharded.reshard()
        replayed = self._settings()
        self._shared.load(copy_of(self._kept))
        loaded = {(id(owner), name): value for owner, name, value in self._loaded}
        began = iter(self._files_notes.get("began", ()))
        for owner, name, value in replayed:
            files = loaded.get((id(owner), name), value)
            is_as_then = type(owner) is dict and next(began, None) == repr(value)
            is_as_then = is_as_then and owner.get(name) != value
            if (is_as_then or repr(files) == repr(value)) and (id(owner), name) in loaded:
                value = files
                owner.update({name: value}) if type(owner) is dict else setattr(owner, name, value)
        if is_final:
            self._kept = self._place = self.iteration = None
            self._loaded = []
            old_files.files.release()

    def _settings(self) -> list[tuple[Any, str, object]]:
        modules = [it for it in self._parts if isinstance(it, nn.Module)]
        groups = (groups_of(it) for it in self._parts if isinstance(it, Optimizer))
        return [
            *((it, "training", it.training) for own in modules for it in own.modules()),
            *(
                (it, "requires_grad", it.requires_grad)
                for own in modules
                for it in own.parameters()
            ),
            *(
                (group, name, value)
                for group in itertools.chain(*groups)
                for name, value in group.items()
                if isinstance(value, int | float | tuple)
            ),
        ]


def copy_of(saved: list[Any], earlier: list[Any] | None = None) -> list[Any]:
    """A saved state shares the tensors' memory, and a loaded one may go on to use the arrays'.

    It uses up an `earlier` copy, whose memory is faster to fill than new memory.
    """
    (*rest, arrays), spare = saved, earlier[-1] if earlier else []
    if list(map(len, spare)) != list(map(len, arrays)):
        spare.clear()
        return [*rest, [it.copy() for it in arrays]]
    for old, array in zip(spare, arrays, strict=True):
        old[:] = array
    return [*rest, spare]
