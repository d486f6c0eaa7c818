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
from accelerate.optimizer import AcceleratedOptimizer
from torch import nn

from driftsum import ConfigError
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.accelerate_loops import Counts, Run, number_of_checkpoint
from driftsum.torch._frameworks.accelerator import PLACE_FILE, Loader, TeamAccelerator
from driftsum.torch._frameworks.notice import handlers_put_off
from driftsum.torch._frameworks.patching import patched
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
        self._skipped: tuple[Any, Any, Any] | None = None
        # Since the last training step: whether every rank is reading all of a loader, or has.
        self._reads_all = self._has_read_all = False
        # The counts of this process's calls of `epochs`, and the loader of the last.
        self._loops: list[int] = []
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

    def epochs(self, count: int, loader: Any) -> Iterator[int]:
        """Takes the place of `range(count)`, round a loop over the prepared `loader`.

        Both loops begin where the job is, or where `load_state` has put them. After a fault
        `optimizer.step()` does nothing and turns `sync_gradients` off, and the loader gives that
        training step's batches again. Objects in `register_for_checkpointing` are put back.
        """
        self._settle()
        counts, number = self._counts, len(self._loops)
        known_as = int(min(count, sys.maxsize))
        # The first call after `load_state` is the checkpoint's own, if it has the same count.
        resumes = not self._run and counts.count == known_as
        if len(counts.loops) < number and not (resumes and self._has_broken_off):
            counts.epoch, counts.batch, counts.undealt = 0, 0, -1
        # A call that a checkpoint has behind it returns at once, unless the script leaves it out.
        may_be_past = list(counts.loops[number : number + 1]) == [known_as]
        if resumes and may_be_past:
            warnings.warn(
                f"this call of epochs() goes on from the checkpoint, which is of call "
                f"{len(counts.loops) + 1}. The script must leave the calls before that out",
                stacklevel=2,
            )
        self._run = Run(self, loader, number)
        if resumes or not may_be_past:
            rows = self._run.batch_size() * self.team.world_size
            counts.batch = counts.batch * (counts.rows or rows) // rows
            counts.loops, counts.count, counts.rows = tuple(self._loops), known_as, rows
        self._loops.append(known_as)
        self._trained_from, self._was_whole[loader] = weakref.WeakSet([loader]), False
        return self._run.epochs(count)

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
        self._wrapped_models, self._counts, self._run, self._loops = {}, Counts(), None, []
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
        """A replacement reads nothing, since it takes the job's state."""
        self._settle()
        if self.team.is_aside:
            self._has_skipped_checkpoint = True
            self._skipped = input_dir, arguments, options
            return
        is_training = self._run and not self._run.driver.is_over
        if (counts := self._load(input_dir, *arguments, **options)) and not is_training:
            if self._run:
                self._has_broken_off = not self._run.has_ended
            self._counts, self._run = counts, None

    def end_training(self) -> None:
        self._settle()
        super().end_training()

    def _load_if_later(self) -> bool:
        """Reads the checkpoint that `load_state` has skipped, if that is ahead in the same loop."""
        if not self._skipped:
            return False
        (folder, arguments, options), own = self._skipped, self._counts
        if not folder and self.project_configuration.automatic_checkpoint_naming:
            folder = next(reversed(self._numbered(sys.maxsize)), None)
        if not (named := folder and self._counts_in(folder)) or len(named.loops) != len(own.loops):
            return False
        if self.team.rank == 0 and named.steps != own.steps:
            tell_of_two_checkpoints(folder, named.steps, own.steps)
        if named.steps <= own.steps:
            return False
        with patched(self, _run=None):
            self._load(folder, *arguments, **options)
        own.steps, own.epoch, own.undealt = named.steps, named.epoch, named.undealt
        own.batch = named.batch * (named.rows or own.rows) // own.rows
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
        return self._counts_in(input_dir)

    def _counts_in(self, folder: Any) -> Counts | None:
        files.finish_moves(folder := os.path.expanduser(folder))
        if not (file := Path(folder, PLACE_FILE)).exists():
            return None
        place = json.loads(file.read_text())
        if "loops" not in place:
            # An earlier release has written it.
            place["loops"] = tuple(self._loops)
            place["undealt"] = place["epoch"] if place["batch"] else -1
        return Counts(**place)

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
