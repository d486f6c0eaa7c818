"""A plain Accelerate loop, on ranks that may be lost and replaced::

from driftsum.torch.accelerate import Accelerator
...
for epoch in accelerator.epochs(3, loader):  # in place of range(3)
    for batch in loader:
        ...
"""

import contextlib
import dataclasses
import functools
import json
import os
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import accelerate
from accelerate.optimizer import AcceleratedOptimizer
from torch import nn

from driftsum import ConfigError
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.accelerator import Loader, TeamAccelerator
from driftsum.torch._frameworks.driver import Driver, Place, Progress, Rewind, Stage
from driftsum.torch._frameworks.epochs import Epochs
from driftsum.torch._frameworks.patching import patched

__all__ = ["Accelerator"]

_Result = TypeVar("_Result")
_PLACE_FILE = "driftsum_place.json"


@dataclasses.dataclass
class _Counts:
    steps: int = 0
    epoch: int = 0
    batch: int = 0
    """The next one that the loader gives."""


class Accelerator(TeamAccelerator):
    """Takes the place of `accelerate.Accelerator`, with the same arguments."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._counts = _Counts()
        self._run: _Run | None = None
        self._wrapped_models: dict[nn.Module, None] = {}
        self._has_skipped_checkpoint = self._is_sharing = False
        # Since the last training step: whether every rank is reading all of a loader, or has.
        self._reads_all = self._has_read_all = False
        super().__init__(*arguments, **options)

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
        if self._run:
            self._counts.epoch = self._counts.batch = 0
        self._run = _Run(self, loader)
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
        self._wrapped_models, self._counts, self._run = {}, _Counts(), None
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
        if not self.team.is_aside:
            super().log(values, step, log_kwargs)
        if self._run:
            figures = {name: it for name, it in values.items() if isinstance(it, int | float | str)}
            self._run.driver.log((figures, step))

    def save_model(self, *arguments: Any, **options: Any) -> None:
        self._settle()
        self.by_first(super().save_model, *arguments, **options)

    def save_state(self, output_dir: Any = None, *arguments: Any, **options: Any) -> Path:
        """It also saves the place in the data. If all ranks call it, any may be lost meanwhile."""
        self._settle()
        project, save = self.project_configuration, super().save_state
        if project.automatic_checkpoint_naming:
            output_dir = Path(self.project_dir, "checkpoints", f"checkpoint_{project.iteration}")
        counts = self._run.counts_to_resume() if self._run else self._counts

        def write(draft: Path) -> None:
            unnamed = patched(project, automatic_checkpoint_naming=False, iteration=0)
            with self.as_only_process(), unnamed:
                save(str(draft), *arguments, **options)
            (draft / _PLACE_FILE).write_text(json.dumps(dataclasses.asdict(counts)))

        files.publish(self.team, output_dir, write)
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
            return
        project = self.project_configuration
        if project.automatic_checkpoint_naming and (found := self._numbered(sys.maxsize)):
            input_dir, project.iteration = input_dir or found[-1], _number(found[-1]) + 1
        # Each training step is seeded by its number, from the script's own seeds.
        with patched(accelerate.checkpointing, RNG_STATE_NAME="unused"):
            super().load_state(input_dir, *arguments, **options)
        is_training = self._run and not self._run.driver.is_over
        if (file := Path(os.path.expanduser(input_dir), _PLACE_FILE)).exists() and not is_training:
            self._counts, self._run = _Counts(**json.loads(file.read_text())), None

    def end_training(self) -> None:
        self._settle()
        super().end_training()

    def _numbered(self, end: int) -> list[Path]:
        found = Path(self.project_dir, "checkpoints").glob("checkpoint_*")
        return sorted((it for it in found if _number(it) < end), key=_number)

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
        self._settle()
        run = self._run if self._run and not self._run.driver.is_over else None
        if self._is_sharing:
            return super()._read(loader)
        return run.batches() if run and loader is run.loader else self._read_all(loader)

    def _read_all(self, loader: Loader) -> Iterator[Any]:
        try:
            for batch in loader.share([self.team.rank], self.team):
                if self._run and self._run.driver.is_in_body:
                    raise ConfigError(
                        "a second loader is read before optimizer.step(), and could not go back "
                        "after a fault. Train from one, and evaluate only `if sync_gradients`"
                    )
                self._reads_all = True
                yield batch
            self._has_read_all = self.team.world_size > 1
        finally:
            self._reads_all = False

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
        if self.gradient_state.sync_gradients:
            self._is_overflow = not self.commit()
            self.gradient_state._set_sync_gradients(not self._is_overflow)
        super().step()


class _Run(Progress):
    """One call of `epochs`.

    No exception can unwind the script's own loops. So after a `Rewind` the script runs on *in vain*
    until it asks for the right batch, and what it has done to the state meanwhile is undone.
    """

    def __init__(self, accelerator: Accelerator, loader: Any) -> None:
        self._accelerator, self._counts, self.loader = accelerator, accelerator._counts, loader
        self._refuse_what_cannot_be_healed()
        models = list(accelerator._wrapped_models)
        state = [*accelerator._schedulers, *accelerator._custom_objects, accelerator.scaler]
        self.driver = Driver(
            models[0] if len(models) == 1 else nn.ModuleList(models),
            accelerator._optimizers[0].optimizer,
            [it for it in state if it is not None],
            self,
            steps=self._counts.steps,
            seed=loader.seed,
            has_skipped_checkpoint=accelerator._has_skipped_checkpoint,
        )
        self._undo_vain: Callable[[], object] | None = None
        # The epoch that the script is in, and whether it has read that to its end.
        self._epoch: int | None = None
        self._has_read_epoch = self._is_reading = self._has_left = False

    def epochs(self, count: int) -> Iterator[int]:
        driver, counts = self.driver, self._counts
        while driver.place.stage is Stage.START and not (driver.is_over or self._try(driver.start)):
            pass
        try:
            while not driver.is_over:
                if counts.epoch >= count or driver.place.stage is Stage.END:
                    self._try(driver.finish)
                    continue
                self._epoch, self._has_read_epoch = counts.epoch, False
                yield counts.epoch
                self._is_reading = False
                self.settle()
                if not self._undo_vain:
                    counts.epoch, counts.batch = counts.epoch + 1, 0
                self._has_read_epoch = False
        finally:
            self._has_left = True
            if driver.is_over:
                self._end_vain()

    def batches(self) -> Iterator[Any]:
        driver, counts, loader = self.driver, self._counts, self.loader
        loader.begin()
        self._is_reading = True
        try:
            while self._is_in_epoch() and self._data.has(counts.epoch, counts.batch):
                if begins_step := not driver.is_in_body:
                    place = Place(Stage.STEP, counts.epoch, counts.batch)
                    if not self._try(functools.partial(driver.begin, place)):
                        continue
                    self._accelerator.step = 0
                    # A fault has turned it off, and only `accumulate` would turn it on again.
                    self._accelerator.sync_gradients = True
                batch = self._data.get(counts.epoch, counts.batch, begins_step)
                counts.batch += 1
                loader.end_of_dataloader = not self._data.has(counts.epoch, counts.batch)
                yield loader.on_device(batch)
            self._has_read_epoch = True
        finally:
            self._is_reading = False
            loader.end()

    def commit(self) -> bool:
        has_committed = self._try(self.driver.commit)
        self._counts.steps += has_committed
        return has_committed

    def settle(self) -> None:
        """Ends what a `break` has left open. To a generator, that looks like an exception."""
        if self.driver.is_in_body and not self._is_reading:
            self._try(self.driver.commit)
        while self._has_left and not self.driver.is_over:
            self._try(self.driver.finish)

    def counts_to_resume(self) -> _Counts:
        counts = self._counts
        return _Counts(counts.steps, counts.epoch + 1) if self._has_read_epoch else counts

    def save(self) -> Any:
        return dataclasses.asdict(self._counts), self._accelerator.project_configuration.iteration

    def load(self, saved: Any, place: Place) -> None:
        self._restore(saved)
        # If only rank 0 saves, the donor has not counted the checkpoints.
        project = self._accelerator.project_configuration
        if project.automatic_checkpoint_naming:
            taken = (_number(it) + 1 for it in self._accelerator._numbered(sys.maxsize))
            project.iteration = max([project.iteration, *taken])

    def note(self, place: Place) -> Callable[[], object]:
        return functools.partial(self._restore, self.save())

    def log_late(self, record: Any) -> None:
        TeamAccelerator.log(self._accelerator, *record)

    def _restore(self, saved: Any) -> None:
        counts, self._accelerator.project_configuration.iteration = saved
        vars(self._counts).update(counts)

    @functools.cached_property
    def _data(self) -> Epochs:
        data: Epochs = self.loader.for_training(self.driver.seed)
        return data

    def _is_in_epoch(self) -> bool:
        has_ended = self.driver.is_over or self.driver.place.stage is Stage.END
        return self._epoch == self._counts.epoch and not has_ended

    def _end_vain(self) -> None:
        if self._undo_vain:
            self._undo_vain()
        self._undo_vain = None

    def _try(self, action: Callable[[], None]) -> bool:
        self._end_vain()
        try:
            action()
        except Rewind:
            self._undo_vain = self.driver.run_in_vain()
        return not self._undo_vain

    def _refuse_what_cannot_be_healed(self) -> None:
        accelerator, optimizers = self._accelerator, self._accelerator._optimizers
        if type(self.loader) is not Loader or len(optimizers) != 1 or not accelerator._models:
            raise ConfigError(
                "epochs() needs a loader, a model and exactly one optimizer that have been "
                "prepared. For several optimizers, use driftsum.torch.Replica"
            )
        if not accelerator.gradient_state.sync_with_dataloader:
            raise ConfigError("a training step can't span epochs, so leave sync_with_dataloader on")
        if accelerator.project_configuration.save_on_each_node:
            raise ConfigError("any host may have to write, so turn save_on_each_node off")
        is_scheduled = hasattr(optimizers[0].step, "_wrapped_by_lr_sched")
        if is_scheduled and not (accelerator._schedulers or accelerator._custom_objects):
            raise ConfigError("a replacement would start the scheduler again. Pass it to prepare()")


def _number(checkpoint: Path) -> int:
    return int(checkpoint.name.rpartition("_")[2])
