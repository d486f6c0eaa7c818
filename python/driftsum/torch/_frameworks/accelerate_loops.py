"""The two loops of a plain Accelerate script, over its epochs and over its loader."""

import contextlib
import dataclasses
import functools
import json
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from driftsum import ConfigError
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.accelerator import PLACE_FILE, Loader, TeamAccelerator
from driftsum.torch._frameworks.driver import Driver, Place, Progress, Rewind, Stage
from driftsum.torch._frameworks.epochs import Epochs
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.phases import Call, Counts
from driftsum.torch._frameworks.team import Team


class Run(Progress):
    """One call of `epochs`.

    No exception can unwind the script's own loops. So after a `Rewind` the script runs on *in vain*
    until it asks for the right batch, and what it has done to the state meanwhile is undone.
    """

    def __init__(self, accelerator: Any, loader: Any, calls: tuple[Call, ...]) -> None:
        """The last of `calls` is this one."""
        self._accelerator, self.loader, self._calls = accelerator, loader, calls
        self._counts: Counts = accelerator._counts
        self._counts.enter(calls, self._rows)
        models = list(accelerator._wrapped_models)
        state = [*accelerator._schedulers, *accelerator._custom_objects, accelerator.scaler]
        self.driver = Driver(
            models[0] if len(models) == 1 else nn.ModuleList(models),
            accelerator._optimizers[0].optimizer,
            [it for it in state if it is not None],
            self,
            steps=self._counts.iterations,
            seed=loader.seed,
            has_skipped_checkpoint=accelerator._has_skipped_checkpoint,
        )
        self._undo_vain: Callable[[], object] | None = None
        # The epoch that the script is in, and whether it has read that to its end.
        self._epoch: int | None = None
        self._has_read_epoch = self._is_reading = self.has_left = self.has_ended = False
        # The number of the last pass over the loader, and whether that has tried a training step.
        self._pass, self._has_stepped = 0, False
        # The saves since a `break` out of the loader, and where one has last ended an epoch.
        self._after_break: dict[Path, Counts] = {}
        self._ended_at: int | None = None

    def leave_out(self) -> None:
        driver = self.driver
        driver._going_back.has_left_out = lambda: driver.place.stage is Stage.END
        self._start()
        if driver.has_state and driver.place.stage is Stage.STEP:
            raise ConfigError(
                f"the job is in phase {self._counts.phase}, and this script has left that call of "
                "epochs() out. Make the checkpoint's own call even if its last epoch is saved. To "
                "pass an older automatic checkpoint over, give DRIFTSUM_CHECKPOINTS an empty folder"
            )
        list(self.epochs(0))

    def epochs(self, count: int) -> Iterator[int]:
        driver, counts = self.driver, self._counts
        self._start()
        try:
            while not driver.is_over:
                if self._is_past or counts.epoch >= count or driver.place.stage is Stage.END:
                    self._try(driver.finish)
                    continue
                if not (self._undo_vain or self._try(driver.end_epoch)):
                    continue
                self._epoch, self._has_read_epoch = counts.epoch, False
                driver.seed_epoch(counts.epoch)
                self._has_stepped = False
                yield counts.epoch
                self._epoch, self._is_reading = None, False
                self.settle()
                if not self._has_read_epoch:
                    # Its `break` may depend on a count of the pass's batches.
                    driver.keep_step()
                if not self._undo_vain:
                    self._end_epoch_in_saves()
                    counts.epoch, counts.batch = counts.epoch + 1, 0
                self._has_read_epoch = False
            self.has_ended = True
            if self._is_past:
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
                self._accelerator._has_read_all = False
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
            has_committed = self._try(self.driver.commit)
            self._counts.empty += has_committed
        while self.has_left and not self.driver.is_over:
            self.driver.keep_step()
            self._try(self.driver.finish)

    def counts_to_resume(self) -> Counts:
        """In a body, as from a signal's handler, its batches have yet to be trained on."""
        counts, driver = self._counts, self.driver
        if self._has_read_epoch or (self._has_broken and counts.batch == self._ended_at):
            return counts.in_next_epoch()
        return (
            dataclasses.replace(counts, batch=driver.place.batch) if driver.is_in_body else counts
        )

    def note_save(self, folder: Path) -> None:
        """Only the script's next move shows whether its `break` has ended or paused the epoch."""
        if self._has_broken and not self.driver.team.is_aside:
            self._after_break[folder.absolute() / PLACE_FILE] = dataclasses.replace(self._counts)

    def meet(self, team: Team, purpose: str) -> None:
        """Any rank's trigger counts for all, so all keep it."""
        if any(team.exchange(purpose, b"!" * self._is_triggered())):
            self._accelerator.set_trigger()

    def save(self) -> Any:
        # A trigger that answers a pre-emption ends the launch, and not the training.
        is_triggered = self._is_triggered() and not self.driver._attempts.may_be_told_to_end
        return *self._counters(), self._save_by_hooks(), is_triggered

    def replays(self, place: Place) -> bool:
        return place.stage is Stage.STEP and place.epoch != self._epoch

    def forget_epoch(self) -> None:
        self._epoch = None

    def save_unseen(self) -> Any:
        return self._counters()

    def batch_size(self) -> int:
        return int(self.loader.rows_per_rank(self._accelerator.team.world_size))

    def load(self, saved: Any, place: Place) -> None:
        self._restore(saved[:2], is_triggered=any(saved[3:]))
        self._counts.calls = self._counts.calls or self._calls
        if not self._is_past:
            self._counts.rows = self._rows
        if saved[2:] and saved[2]:
            self._load_by_hooks(saved[2])
        # If only rank 0 saves, the donor has not counted the checkpoints.
        project = self._accelerator.project_configuration
        if project.automatic_checkpoint_naming:
            found = self._accelerator._numbered(sys.maxsize)
            # A step that is made again saves under the same names.
            while found and _iterations_in(found[-1]) == self._counts.iterations + 1:
                found.pop()
            taken = (number_of_checkpoint(it) + 1 for it in found)
            project.iteration = max([project.iteration, *taken])

    def note(self, place: Place) -> Callable[[], object]:
        return functools.partial(self._restore, self._counters(), self._is_triggered())

    def resume_anew(self, place: Place) -> int | None:
        counts, has_ended = self._counts, place.stage is Stage.END
        planned = counts.calls[-1][0]
        has_loaded = self._accelerator._load_if_later(sys.maxsize if has_ended else counts.epoch)
        counts.enter(self._calls, self._rows)
        has_more = has_ended and planned <= counts.epoch < self._calls[-1][0]
        return counts.iterations if has_loaded or (has_more and not self._is_past) else None

    def resize(self, place: Place, batch: int) -> Place:
        self._counts.batch = batch
        return place._replace(batch=batch)

    def log_late(self, record: Any) -> None:
        TeamAccelerator.log(self._accelerator, *record)

    @property
    def _is_past(self) -> bool:
        return len(self._counts.calls) > len(self._calls)

    @property
    def _rows(self) -> int:
        return self.batch_size() * int(self._accelerator.team.world_size)

    def _start(self) -> None:
        driver = self.driver
        while driver.place.stage is Stage.START and not (driver.is_over or self._try(driver.start)):
            pass

    @property
    def _has_broken(self) -> bool:
        return self._has_stepped and not (self._is_reading or self._has_read_epoch or self.has_left)

    def _end_epoch_in_saves(self) -> None:
        team, counts = self.driver.team, self._counts
        places = [file for file, saved in self._after_break.items() if saved == counts]
        self._after_break, self._ended_at = {}, counts.batch

        def amend() -> None:
            for file in filter(Path.exists, places):
                files.publish(team, file, counts.in_next_epoch().write)

        if places:
            team.by_first(amend)

    def _is_triggered(self) -> bool:
        return bool(self._accelerator.flag_tensor)

    def _set_trigger(self, is_set: bool) -> None:
        if is_set:
            self._accelerator.set_trigger()
        elif not self.driver._attempts.may_be_told_to_end:
            self._accelerator.flag_tensor = None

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

    def _restore(self, saved: Any, is_triggered: bool) -> None:
        self._set_trigger(is_triggered)
        counts, self._accelerator.project_configuration.iteration = saved
        vars(self._counts).update(vars(Counts.parse(counts)))

    @functools.cached_property
    def _data_of(self) -> Callable[[int], Epochs]:
        loader: Loader = self.loader
        counts = self._counts
        return loader.for_training(self.driver.seed, lambda: counts.undealt)

    @property
    def _data(self) -> Epochs:
        return self._data_of(self._counts.epoch)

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
            undo = contextlib.ExitStack()
            undo.callback(self._set_trigger, self._is_triggered())
            undo.callback(self.driver.run_in_vain())
            self._undo_vain = undo.close
        return not self._undo_vain


def refuse_what_cannot_be_healed(accelerator: Any, loader: object) -> None:
    optimizers = accelerator._optimizers
    if type(loader) is not Loader or len(optimizers) != 1 or not accelerator._models:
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


def _iterations_in(checkpoint: Path) -> object:
    file = checkpoint / PLACE_FILE
    return file.exists() and Counts.parse(json.loads(file.read_text())).iterations


def number_of_checkpoint(checkpoint: Path) -> int:
    return int(checkpoint.name.rpartition("_")[2])
