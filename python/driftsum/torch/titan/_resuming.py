"""A job that resumes from `DRIFTSUM_CHECKPOINTS` also heeds TorchTitan's own checkpoints.

The automatic one arrives only as the first attempt is entered. If TorchTitan has a later one, or
the recipe asks for a step, that attempt loads it before its body.
"""

import logging
from typing import Any

import driftsum
from driftsum.torch._checkpoint.folder import reader_of, version_of
from driftsum.torch._replica.replica import Replica
from driftsum.torch._replica.training import Training

_NONE = -1
_log = logging.getLogger("driftsum")


class Origin:
    """The last `load_step` that the job has obeyed. A heal and an automatic checkpoint carry it.

    So a requeue of the same command doesn't go back again, or on to what it had gone back from.
    """

    def __init__(self, engine: Any) -> None:
        self._engine, self._load_step = engine, _NONE
        self._abandoned: list[str] = []
        self.is_proven = True
        """False from taking a state, which may be a file's, until a step on that commits."""

    def wanted_step(self) -> int:
        asked = self._engine.config.checkpointer.load_step
        if asked not in (_NONE, self._load_step):
            return int(asked)
        later = (step for step, it in self._later().items() if it not in self._abandoned)
        return next(filter(self._can_resume, sorted(later, reverse=True)), _NONE)

    def note_load(self) -> None:
        asked = self._engine.config.checkpointer.load_step
        if asked not in (_NONE, self._load_step):
            self._load_step, self._abandoned = asked, list(self._later().values())

    def note_commit(self) -> None:
        self.is_proven = True
        if self._engine.config.checkpointer.load_step == _NONE:
            self._load_step = _NONE

    def state_dict(self) -> Any:
        return self._load_step, self._abandoned

    def load_state_dict(self, state: Any) -> None:
        """Earlier releases have stored None. Such a run is taken to have had this recipe."""
        self._load_step, self._abandoned = state or (_NONE, [])
        self.is_proven = False
        if not state:
            self.note_load()

    def _can_resume(self, step: int) -> bool:
        """By default a run's last save has only the model."""
        reader = reader_of(self._engine.checkpointer._create_checkpoint_id(step))
        return any(
            it.startswith("train_state") for it in reader.read_metadata().state_dict_metadata
        )

    def _later(self) -> dict[int, str]:
        """The version of each whole checkpoint after this step. Only a first shard looks."""
        engine, checkpointer = self._engine, self._engine.checkpointer
        if engine.shard or not checkpointer._storage.isdir(checkpointer.folder):
            return {}
        steps = (checkpointer._parse_step(it) or 0 for it in engine.list_all(checkpointer.folder))
        later = (it for it in steps if it > engine.num_completed_steps)
        versions = {it: version_of(checkpointer._create_checkpoint_id(it)) for it in later}
        return {step: str(it) for step, it in versions.items() if it is not None}


class _Training(Training):
    engine: Any

    def _join(self, **votes: int) -> dict[str, tuple[int, int]] | None:
        engine, attempts = self.engine, self.attempts
        if not (origin := engine.origin):
            return attempts.join(**votes)
        wanted = _NONE if origin.is_proven else origin.wanted_step()
        votes |= engine.background.votes()
        bounds = attempts.join(**votes, is_proven=origin.is_proven, wanted=wanted)
        engine.background.hear(bounds)
        if bounds["is_proven"][1] or (step := bounds["wanted"][1]) == _NONE:
            return bounds
        _log.warning(
            "the job goes on from TorchTitan's checkpoint of step %d, in place of step %d in "
            "DRIFTSUM_CHECKPOINTS",
            step,
            engine.num_completed_steps,
        )
        engine.checkpointer.load(step=step)
        if engine.num_completed_steps != step:
            raise driftsum.ConfigError(
                f"TorchTitan loads only a part of its checkpoint of step {step}, and the rest "
                "would be the automatic checkpoint's. Give DRIFTSUM_CHECKPOINTS an empty folder"
            )
        origin.note_load()
        attempts.updates.value = engine.loaded_step = step
        return bounds if step < engine.config.training.steps else None


class TitanReplica(Replica):
    _training_class = _Training
    _training: _Training
