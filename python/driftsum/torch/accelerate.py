"""A plain Accelerate loop, on ranks that may be lost and replaced::

from driftsum.torch.accelerate import Accelerator
...
for epoch in accelerator.epochs(3, loader):  # in place of range(3)
    for batch in loader:
        ...
"""

import contextlib
import functools
import json
import os
import sys
import warnings
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import accelerate
from accelerate.local_sgd import LocalSGD
from accelerate.optimizer import AcceleratedOptimizer
from torch import nn

from driftsum import ConfigError, InvalidArgument
from driftsum.torch._backend.registration import communicator
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.accelerate_loops import (
    Run,
    number_of_checkpoint,
    refuse_what_cannot_be_healed,
)
from driftsum.torch._frameworks.accelerator import PLACE_FILE, Loader, TeamAccelerator
from driftsum.torch._frameworks.notice import handlers_put_off
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.phases import Call, Counts, FirstCall, in_doubt, readings
from driftsum.torch._replica.saving import tell_of_two_checkpoints

__all__ = ["Accelerator"]

_Result = TypeVar("_Result")


class Accelerator(TeamAccelerator):
    """Takes the place of `accelerate.Accelerator`, with the same arguments."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._counts = Counts()
        self._run: Run | None = None
        self._wrapped_models: dict[nn.Module, None] = {}
        self._has_skipped_checkpoint = self._is_sharing = self._has_broken_off = False
        self._is_numbered = False
        self._skipped: tuple[Any, Any, Any] | None = None
        # Since the last training step: whether every rank is reading all of a loader, or has.
        self._reads_all = self._has_read_all = False
        # The place that `load_state` has found since the last call of `epochs`, even to skip it.
        self._loaded = Counts()
        # The phases so far, and the loader of the last.
        self._calls: tuple[Call, ...] = ()
        self._trained_from = weakref.WeakSet[Loader]()
        # Whether a loader's last pass was over all of it.
        self._was_whole = weakref.WeakKeyDictionary[Loader, bool]()
        super().__init__(*arguments, **options)
        is_numbered = self.project_configuration.automatic_checkpoint_naming and self.project_dir
        self._inherited = (
            self._numbered(sys.maxsize) if is_numbered and not self.team.is_aside else []
        )

    @property
    def global_step(self) -> int:
        """How often the optimizer has stepped. Unlike a counter of the script's, it is healed."""
        return self._counts.steps

    def epochs(self, count: int, loader: Any, *, phase: int | None = None) -> Iterator[int]:
        """Takes the place of `range(count)`, round a loop over the prepared `loader`.

        Both loops begin where the job is, or where `load_state` has put them. After a fault
        `optimizer.step()` does nothing and turns `sync_gradients` off, and the loader gives that
        training step's batches again. Objects in `register_for_checkpointing` are put back.

        Args:
            phase: which call this is in a run from the start, counted from 0. A script needs it if
                its counts and its datasets' lengths don't say which call a checkpoint is of.
        """
        self._settle()
        refuse_what_cannot_be_healed(self, loader)
        call, made = (int(min(count, sys.maxsize)), _length_of(loader.whole.dataset)), self._calls
        self._is_numbered = phase is not None
        if (phase := self._phase_of(call) if phase is None else phase) < 0:
            raise InvalidArgument(f"phase must be 0 or more, not {phase}")
        known = made + self._loaded.calls[len(made) :] + ((0, 0),) * phase
        calls, loaded, self._loaded = (*known[:phase], call), self._loaded, Counts()
        if made or self._is_numbered:
            return self._open(loader, calls, len(made)).epochs(count)
        first = FirstCall(call)
        if not self.team.is_aside:
            first.keep(calls)
            return self._open(loader, calls, 0).epochs(count)
        # The checkpoint may have changed or gone since the job read it. A heal brings its reading.
        if not phase:
            return self._or_the_jobs(self._open(loader, calls, 0), count, first)
        self._calls, self._counts.calls = calls, self._counts.calls or calls
        Run(self, loader, calls[:1]).leave_out()
        # A new launch may go on from a later phase than the last has begun with.
        is_resuming = communicator()._native.has_resumed()
        if not (is_resuming and call == loaded.calls[-1]):
            calls = first.of_the_job() or calls
        if is_resuming:
            first.keep(calls)
        return self._open(loader, calls, 1).epochs(count)

    def evaluate(self, function: Callable[[], _Result]) -> _Result:
        """Runs it with the batches of prepared loaders shared out among the ranks that are present.

        If one is lost meanwhile, it is run again. A loop of the script's own can't be, so outside
        this call every rank reads all of a loader, and gathers give it only its own rows.
        """
        self._settle()
        with patched(self, _is_sharing=True, _has_read_all=False):
            return self.team.repeating(function)

    def prepare_model(self, *arguments: Any, **options: Any) -> Any:
        self._wrapped_models[model := super().prepare_model(*arguments, **options)] = None
        return model

    def free_memory(self, *objects: Any) -> Any:
        self._settle()
        self._wrapped_models, self._counts, self._run = {}, Counts(), None
        self._loaded, self._calls = Counts(), ()
        return super().free_memory(*objects)

    def prepare_optimizer(self, *arguments: Any, **options: Any) -> Any:
        with patched(accelerate.accelerator, AcceleratedOptimizer=_Optimizer):
            optimizer = super().prepare_optimizer(*arguments, **options)
        optimizer.commit = self._commit
        return optimizer

    def gather(self, tensor: Any) -> Any:
        with self._collective(counts_rows=True):
            return super().gather(tensor)

    def reduce(self, tensor: Any, reduction: str = "sum", scale: float = 1.0) -> Any:
        with self._collective(counts_rows=reduction not in ("mean", "max")):
            return super().reduce(tensor, reduction, scale)

    def check_trigger(self) -> bool:
        with patched(self, reduce=functools.partial(self.reduce, reduction="max")):
            return bool(super().check_trigger())

    def wait_for_everyone(self) -> None:
        self._settle()
        super().wait_for_everyone()

    def log(self, values: Any, step: int | None = None, log_kwargs: Any = None) -> None:
        if not (self.team.is_aside or (self._run and self._run.driver.has_logged)):
            super().log(values, step, log_kwargs)
        if self._run:
            figures = {name: it for name, it in values.items() if isinstance(it, int | float | str)}
            self._run.driver.log((figures, step))

    def save(self, obj: Any, f: Any, safe_serialization: bool = False) -> None:
        """While rank 0 is out, the first rank that is present writes."""
        team, save = self.team, super().save
        is_in_job = self._is_in_epochs and not (team.is_aside or team.is_cut_off)
        stands_in = is_in_job and not self.is_main_process and team.ranks[0] == team.rank
        if stands_in and isinstance(f, str | os.PathLike) and not Path(f).is_char_device():
            # In a body the others go on to their vote, and answer no call of this rank's.
            is_in_body = self._run and self._run.driver.is_in_body
            with team.leaving() if is_in_body else contextlib.nullcontext():
                self.publish(os.path.realpath(f), lambda it: save(obj, it, safe_serialization))
        else:
            save(obj, f, safe_serialization)

    def save_model(self, model: Any, save_directory: Any, *rest: Any, **options: Any) -> None:
        self._settle()
        save = super().save_model
        self.publish(save_directory, lambda draft: save(model, draft, *rest, **options))

    def save_state(self, output_dir: Any = None, *arguments: Any, **options: Any) -> Path:
        """It also saves the place in the data. If all ranks call it, any may be lost meanwhile."""
        self._settle()
        project, save = self.project_configuration, super().save_state
        if project.automatic_checkpoint_naming:
            output_dir = Path(self.project_dir, "checkpoints", f"checkpoint_{project.iteration}")
            self._refuse_to_replace(output_dir)
        counts = self._run.counts_to_resume() if self._run else self._counts
        if self._calls[1:] and self._calls[0] == self._calls[-1] and not self._is_numbered:
            warnings.warn(
                "this call of epochs() is like the script's first, so a resume from its checkpoint "
                "will be refused. Number the calls with epochs(count, loader, phase=...)",
                stacklevel=2,
            )

        def write(draft: Path) -> None:
            unnamed = patched(project, automatic_checkpoint_naming=False, iteration=0)
            with self.as_only_process(), unnamed:
                save(str(draft), *arguments, **options)
            counts.write(draft / PLACE_FILE)

        files.publish(self.team, output_dir, write)
        if self._run:
            self._run.note_save(Path(output_dir))
        project.iteration += not self.team.is_aside
        if project.automatic_checkpoint_naming and project.total_limit:
            files.remove(
                self.team, lambda: self._numbered(project.iteration)[: -project.total_limit]
            )
        return Path(output_dir)

    def load_state(self, input_dir: Any = None, *arguments: Any, **options: Any) -> None:
        """A replacement reads only the place, since it takes the job's state."""
        self._settle()
        is_training = self._run and not self._run.driver.is_over
        if self.team.is_aside:
            if not input_dir and self.project_configuration.automatic_checkpoint_naming:
                input_dir = next(reversed(self._numbered(sys.maxsize)), None)
            self._has_skipped_checkpoint, self._skipped = True, (input_dir, arguments, options)
            if input_dir and not is_training:
                self._loaded = _counts_in(input_dir) or Counts()
        elif (counts := self._load(input_dir, *arguments, **options)) and not is_training:
            if self._run:
                self._has_broken_off = not self._run.has_ended
            self._counts, self._loaded, self._run = counts, counts, None

    def end_training(self) -> None:
        self._settle()
        super().end_training()

    def _open(self, loader: Any, calls: tuple[Call, ...], made: int) -> Run:
        """The last of `calls`, after empty ones for those that this process has not `made`."""
        self._calls, self._counts.calls = calls, self._counts.calls or calls
        for left_out in range(made + 1, len(calls)):
            Run(self, loader, calls[:left_out]).leave_out()
        self._run = Run(self, loader, calls)
        self._trained_from, self._was_whole[loader] = weakref.WeakSet([loader]), False
        return self._run

    def _or_the_jobs(self, run: Run, count: int, first: FirstCall) -> Iterator[int]:
        """If the job has left phase 0 out, `run` returns at once, and so does the same."""
        yield from run.epochs(count)
        if calls := first.of_the_job():
            yield from self._open(run.loader, calls, 1).epochs(count)

    def _phase_of(self, call: Call) -> int:
        phases = readings(call, len(self._calls), self._loaded, self._has_broken_off)
        # An error in a replay would cost a running job its state. It makes the job's own calls.
        is_resuming = not self._calls and communicator()._native.has_resumed()
        if phases[1:] and (is_resuming or not self.team.is_aside):
            raise in_doubt(phases, self._loaded)
        return phases[0]

    def _load_if_later(self, epoch: int) -> bool:
        """Reads the checkpoint that `load_state` has skipped, if that is ahead of the job's own."""
        if not self._skipped:
            return False
        (folder, arguments, options), own = self._skipped, self._counts
        if not (named := folder and _counts_in(folder)):
            return False
        named.calls = named.calls or self._calls
        if self.team.rank == 0 and named.steps != own.steps and named.phase >= own.phase:
            tell_of_two_checkpoints(folder, named.steps, own.steps)
        if (named.phase, named.steps, named.epoch) <= (own.phase, own.steps, epoch):
            return False
        with patched(self, _run=None):
            self._load(folder, *arguments, **options)
        vars(own).update(vars(named))
        return True

    def _load(self, input_dir: Any, *arguments: Any, **options: Any) -> Counts | None:
        project = self.project_configuration
        if project.automatic_checkpoint_naming and (found := self._numbered(sys.maxsize)):
            input_dir, project.iteration = (
                input_dir or found[-1],
                number_of_checkpoint(found[-1]) + 1,
            )
        if input_dir:
            files.finish_moves(os.path.expanduser(input_dir))
        # Each training step is seeded by its number, from the script's own seeds.
        with patched(accelerate.checkpointing, RNG_STATE_NAME="unused"):
            super().load_state(input_dir, *arguments, **options)
        return _counts_in(input_dir)

    def _refuse_to_replace(self, folder: Path) -> None:
        """As Accelerate does, unless `total_limit` would have it delete that checkpoint first."""
        limit, found = self.project_configuration.total_limit, self._inherited
        if folder in found[max(len(found) + 1 - limit, 0) if limit else 0 :] and folder.exists():
            raise ValueError(
                f"Checkpoint directory {folder} already exists. Call load_state(), or set "
                "project_configuration.iteration to the number to start with"
            )

    def _numbered(self, end: int) -> list[Path]:
        found = Path(self.project_dir, "checkpoints").glob("checkpoint_*")
        return sorted(
            (it for it in found if number_of_checkpoint(it) < end), key=number_of_checkpoint
        )

    def _gather_objects(self, items: Any) -> list[Any]:
        with self._collective(counts_rows=True):
            return super()._gather_objects(items)

    def _collective(self, counts_rows: bool) -> contextlib.AbstractContextManager[None]:
        self._settle()
        if counts_rows and self._has_read_all and not self._reads_all:
            raise ConfigError(
                "every rank has just read all of a loader, so this sum or gather might count each "
                "row several times. Put the evaluation in a function for accelerator.evaluate()"
            )
        return self.team.alone() if self._reads_all else contextlib.nullcontext()

    def _read(self, loader: Loader) -> Iterator[Any]:
        run = self._run
        if run and loader is run.loader and run.may_train() and not self._is_sharing:
            return run.batches()
        self._settle()
        # An epoch's figures are divided by the training loader's length, which is one rank's share.
        if self._is_sharing or (self._is_in_epochs and loader in self._trained_from):
            self._was_whole[loader] = False
            return super()._read(loader)
        return self._read_all(loader)

    @property
    def _is_in_epochs(self) -> bool:
        return bool(self._run and not self._run.driver.is_over and not self._run.has_left)

    def _readers(self, loader: Loader) -> tuple[int, int]:
        """As in its last pass. Outside `epochs`, one that has had none may be for training."""
        is_shared = self._is_sharing or loader in self._trained_from
        is_misfit = is_shared and not self._is_sharing and self._was_whole.get(loader)
        if is_misfit and self.team.world_size > 1:
            warnings.warn(
                "this is the length of one rank's share, but the last pass gave all batches. To "
                "divide a total by it, make the pass in a function for accelerator.evaluate()",
                stacklevel=3,
            )
        if is_shared or not self._was_whole.get(loader, self._is_in_epochs):
            return super()._readers(loader)
        return 1, self.team.world_size

    def _read_all(self, loader: Loader) -> Iterator[Any]:
        was_whole, self._was_whole[loader] = self._was_whole.get(loader), True
        try:
            for batch in loader.share([self.team.rank], self.team):
                if self._run and self._run.driver.is_in_body:
                    raise ConfigError(
                        "a second loader is read before optimizer.step(), and could not go back "
                        "after a fault. Train from one, and evaluate only `if sync_gradients`"
                    )
                self._reads_all = True
                yield batch
            self._has_read_all, was_whole = self.team.world_size > 1, True
        finally:
            self._reads_all = False
            if was_whole is None:
                self._was_whole.pop(loader, None)
            else:
                self._was_whole[loader] = was_whole

    def _commit(self) -> bool:
        if not self._run or self._run.driver.is_over:
            raise ConfigError(
                "optimizer.step() belongs in `for epoch in accelerator.epochs(count, loader)`, "
                "inside a loop over that loader. Leave skip_first_batches() out"
            )
        self._reads_all = self._has_read_all = False
        return self._run.commit()

    def _settle(self) -> None:
        # In an exception's handler, the loops have ended on this rank alone.
        if self._run and sys.exc_info()[1] is None:
            self._run.settle()


def _counts_in(folder: Any) -> Counts | None:
    files.finish_moves(folder := os.path.expanduser(folder))
    try:
        return Counts.parse(json.loads(Path(folder, PLACE_FILE).read_text()))
    except FileNotFoundError:
        return None


def _length_of(dataset: Any) -> int:
    try:
        return len(dataset)
    except (TypeError, NotImplementedError):
        return 0


def _enter_local_sgd(local: Any, enter: Any = LocalSGD.__enter__) -> Any:
    accelerator = local.accelerator if local.enabled else None
    if isinstance(accelerator, Accelerator) and accelerator.num_processes > 1:
        raise ConfigError(
            "LocalSGD lets the ranks' weights differ, which no replacement could be given. Pass "
            "enabled=False, and raise gradient_accumulation_steps to exchange less often"
        )
    return enter(local)


# It tells the accelerator nothing, and `no_sync` round a step has sound uses too.
LocalSGD.__enter__ = _enter_local_sgd


class _Optimizer(AcceleratedOptimizer):
    commit: Callable[[], bool]

    def step(self, closure: object = None) -> None:
        if closure is not None:
            raise ConfigError("a closure would compute gradients after the commit. Call it first")
        # A handler may save, and must find the weights and the place of one step.
        with handlers_put_off():
            if self.gradient_state.sync_gradients:
                self._is_overflow = not self.commit()
                self.gradient_state._set_sync_gradients(not self._is_overflow)
            super().step()
