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
import tempfile
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import accelerate
import numpy as np
import torch
from accelerate.optimizer import AcceleratedOptimizer
from torch import Tensor, nn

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
    loops: tuple[int, ...] = ()
    """The counts of the calls of `epochs` before the one that the place is in."""


class Accelerator(TeamAccelerator):
    """Takes the place of `accelerate.Accelerator`, with the same arguments."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        self._counts = _Counts()
        self._run: _Run | None = None
        self._wrapped_models: dict[nn.Module, None] = {}
        self._has_skipped_checkpoint = self._is_sharing = False
        # Since the last training step: whether every rank is reading all of a loader, or has.
        self._reads_all = self._has_read_all = False
        # The counts of this process's calls of `epochs`, and the loaders of those.
        self._loops: list[int] = []
        self._trained_from, self._read_whole = weakref.WeakSet[Loader](), weakref.WeakSet[Loader]()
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
        if len(counts.loops) < number:
            counts.epoch = counts.batch = 0
        # A call that a checkpoint has behind it returns at once, unless the script leaves it out.
        if list(counts.loops[number : number + 1]) != [count]:
            counts.loops = tuple(self._loops)
        self._run = _Run(self, loader, number)
        self._loops.append(int(min(count, sys.maxsize)))
        self._trained_from.add(loader)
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
        self._wrapped_models, self._counts, self._run, self._loops = {}, _Counts(), None, []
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
        place = dataclasses.asdict(counts) | {"ranks": self.team.world_size}

        def write(draft: Path) -> None:
            unnamed = patched(project, automatic_checkpoint_naming=False, iteration=0)
            with self.as_only_process(), unnamed:
                save(str(draft), *arguments, **options)
            (draft / _PLACE_FILE).write_text(json.dumps(place))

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
        if input_dir:
            files.finish_moves(os.path.expanduser(input_dir))
        # Each training step is seeded by its number, from the script's own seeds.
        with patched(accelerate.checkpointing, RNG_STATE_NAME="unused"):
            super().load_state(input_dir, *arguments, **options)
        is_training = self._run and not self._run.driver.is_over
        if (file := Path(os.path.expanduser(input_dir), _PLACE_FILE)).exists() and not is_training:
            # Earlier releases have stored neither.
            place = {"loops": self._loops.copy(), "ranks": self.team.world_size} | json.loads(
                file.read_text()
            )
            place["batch"] = place["batch"] * place.pop("ranks") // self.team.world_size
            self._counts, self._run = _Counts(**place), None

    def end_training(self) -> None:
        self._settle()
        super().end_training()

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
        run = self._run
        if run and loader is run.loader and run.may_train() and not self._is_sharing:
            return run.batches()
        self._settle()
        # Scripts take the training loader's length for one rank's share, so it always gives that.
        is_shared = self._is_sharing or loader in self._trained_from
        return super()._read(loader) if is_shared else self._read_all(loader)

    def _readers(self, loader: Loader) -> tuple[int, int]:
        """Outside `epochs`, a loader that has never been read may be the next one to train from."""
        is_training = self._run and not self._run.driver.is_over and not self._run.has_left
        is_shared = self._is_sharing or loader in self._trained_from
        if is_shared or not (is_training or loader in self._read_whole):
            return super()._readers(loader)
        return 1, self.team.world_size

    def _read_all(self, loader: Loader) -> Iterator[Any]:
        was_whole = loader in self._read_whole
        self._read_whole.add(loader)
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
            if not was_whole:
                self._read_whole.discard(loader)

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

    def __init__(self, accelerator: Accelerator, loader: Any, number: int) -> None:
        self._accelerator, self._counts, self.loader = accelerator, accelerator._counts, loader
        self._number = number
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
        self._has_read_epoch = self._is_reading = self.has_left = False
        # The number of the last pass over the loader, and whether that has tried a training step.
        self._pass, self._has_stepped = 0, False

    def epochs(self, count: int) -> Iterator[int]:
        driver, counts = self.driver, self._counts
        while driver.place.stage is Stage.START and not (driver.is_over or self._try(driver.start)):
            pass
        try:
            while not driver.is_over:
                is_past = len(counts.loops) > self._number
                if is_past or counts.epoch >= count or driver.place.stage is Stage.END:
                    self._try(driver.finish)
                    continue
                self._epoch, self._has_read_epoch = counts.epoch, False
                driver.seed_epoch(counts.epoch)
                self._has_stepped = False
                yield counts.epoch
                self._is_reading = False
                self.settle()
                if not self._undo_vain:
                    counts.epoch, counts.batch = counts.epoch + 1, 0
                self._has_read_epoch = False
            if len(counts.loops) > self._number:
                driver._position.shortfall = ConfigError(
                    "nothing was trained, since the checkpoint is of a later call of epochs(). "
                    "Make the same calls as the run that wrote it: the earlier ones return at once"
                )
        finally:
            self.has_left = True
            if driver.is_over:
                self._end_vain()

    def may_train(self) -> bool:
        """Whether a new pass over the loader is neither after the epoch's training, nor amid it."""
        is_amid = self._is_reading and self._has_stepped
        return not (self.has_left or self.driver.is_over or self._has_read_epoch or is_amid)

    def batches(self) -> Iterator[Any]:
        """A pass that computes no gradient, as for a preview, doesn't move the place."""
        driver, counts, loader = self.driver, self._counts, self.loader
        if not self._take_back_unused():
            self.settle()
        self._pass = own = self._pass + 1
        follows_steps, self._has_stepped = self._has_stepped, False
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
            self._has_read_epoch = self._has_stepped or not self._take_back_unused()
            if follows_steps and not self._has_read_epoch:
                raise ConfigError(
                    "after a `break`, the training loader gives only the rest of its epoch. To "
                    "read all of it, do so in a function for accelerator.evaluate()"
                )
        finally:
            self._is_reading &= own != self._pass
            loader.end()

    def _take_back_unused(self) -> bool:
        driver = self.driver
        if not driver.is_in_body or any(it.grad is not None for it in driver._model.parameters()):
            return False
        self._counts.batch, self._accelerator.step = driver.place.batch, 0
        driver.seed_body()
        return True

    def commit(self) -> bool:
        if not self.driver.is_in_body and self._has_read_epoch:
            raise ConfigError("an epoch trains from one pass over the loader. Ask for more epochs")
        self._has_stepped = True
        has_committed = self._try(self.driver.commit)
        self._counts.steps += has_committed
        return has_committed

    def settle(self) -> None:
        """Ends what a `break` has left open. To a generator, that looks like an exception."""
        if self.driver.is_in_body and not self._is_reading:
            if not self._has_read_epoch:
                self._take_back_unused()
            self._try(self.driver.commit)
        while self.has_left and not self.driver.is_over:
            self._try(self.driver.finish)

    def counts_to_resume(self) -> _Counts:
        """In a body, as from a signal's handler, its batches have yet to be trained on."""
        counts, driver = self._counts, self.driver
        if self._has_read_epoch:
            return dataclasses.replace(counts, epoch=counts.epoch + 1, batch=0)
        return (
            dataclasses.replace(counts, batch=driver.place.batch) if driver.is_in_body else counts
        )

    def save(self) -> Any:
        return *self._counters(), self._save_by_hooks()

    def load(self, saved: Any, place: Place) -> None:
        self._restore(saved[:2])
        # Earlier releases have stored no files.
        if saved[2:] and saved[2]:
            self._load_by_hooks(saved[2])
        # If only rank 0 saves, the donor has not counted the checkpoints.
        project = self._accelerator.project_configuration
        if project.automatic_checkpoint_naming:
            taken = (_number(it) + 1 for it in self._accelerator._numbered(sys.maxsize))
            project.iteration = max([project.iteration, *taken])

    def note(self, place: Place) -> Callable[[], object]:
        return functools.partial(self._restore, self._counters())

    def resize(self, place: Place, batch: int) -> Place:
        self._counts.batch = batch
        return place._replace(batch=batch)

    def log_late(self, record: Any) -> None:
        TeamAccelerator.log(self._accelerator, *record)

    def _counters(self) -> tuple[Any, int]:
        return dataclasses.asdict(self._counts), self._accelerator.project_configuration.iteration

    def _save_by_hooks(self) -> dict[str, Tensor]:
        """The files that the script's hooks add to a checkpoint, if it has any to read them."""
        accelerator = self._accelerator
        if not accelerator._load_model_state_pre_hook:
            return {}
        with self._for_hooks() as folder:
            models = list(accelerator._models)
            weights = [accelerator.get_state_dict(it, unwrap=False) for it in models]
            for hook in accelerator._save_model_state_pre_hook.values():
                hook(models, weights, folder)
            found = (it for it in Path(folder).rglob("*") if it.is_file())
            return {
                str(it.relative_to(folder)): torch.from_numpy(np.fromfile(it, np.uint8))
                for it in found
            }

    def _load_by_hooks(self, saved: dict[str, Tensor]) -> None:
        with self._for_hooks() as folder:
            for name, data in saved.items():
                Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
                data.numpy().tofile(Path(folder, name))
            models = list(self._accelerator._models)
            for hook in self._accelerator._load_model_state_pre_hook.values():
                hook(models, folder)

    @contextlib.contextmanager
    def _for_hooks(self) -> Iterator[str]:
        accelerator = self._accelerator
        with (
            tempfile.TemporaryDirectory(prefix="driftsum-") as folder,
            accelerator.as_only_process(),
            accelerator.team.alone(),
            patched(accelerator, _run=None),
        ):
            yield folder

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
