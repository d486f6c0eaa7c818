"""What a heal carries under Lightning: all that its checkpoint holds, and the logged figures."""

import contextlib
import copy
import functools
import time
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import torch
from lightning.pytorch import Callback, LightningModule
from lightning.pytorch.callbacks import ModelCheckpoint, Timer
from lightning.pytorch.loops import _Loop
from lightning.pytorch.loops.progress import _BaseProgress
from lightning.pytorch.trainer import call
from lightning.pytorch.trainer.states import RunningStage
from lightning.pytorch.utilities import rank_zero_only
from lightning.pytorch.utilities.model_helpers import is_overridden
from torch import Tensor
from torch.utils._pytree import tree_map_only

from driftsum.torch._frameworks.attributes import Attributes, count_arrays
from driftsum.torch._frameworks.driver import Place, Progress, Stage
from driftsum.torch._frameworks.epochs import batch_size_of
from driftsum.torch._frameworks.numbers import Numbers, is_scripts
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team
from driftsum.torch._replica import old_files
from driftsum.torch._replica.saving import tell_of_two_checkpoints
from driftsum.torch._state.undo import deep_copy
from driftsum.torch.lightning import _loggers
from driftsum.torch.lightning._averages import Averages
from driftsum.torch.lightning._figures import Figures
from driftsum.torch.lightning._metrics import metrics_of
from driftsum.torch.lightning._voids import TABLES

# `Replica` carries the first two, and each process has made the rest itself.
_LEFT_OUT = ("optimizer_states", "lr_schedulers", "loops")
_OF_THE_CONNECTOR = (*TABLES, "_current_fx", "_first_loop_iter")
# They decide whether it saves, but its `state_dict` lacks them or its `load_state_dict` skips them.
_OF_A_CHECKPOINTER = (
    "dirpath",
    "current_score",
    "_last_global_step_saved",
    "_last_checkpoint_saved",
    "_defer_save_until_validation",
)
_AFTER_A_STEP = (
    "optimizer_step",
    "on_train_batch_end",
    "on_validation_end",
    "on_train_epoch_end",
    "on_train_epoch_start",
    "on_save_checkpoint",
)
_WEIGHT = "driftsum: the model's own "
_UNSEEN = "driftsum: made without the script's hooks"


class FitProgress(Progress):
    numbers: Numbers

    def __init__(self, trainer: Any, figures: Figures, team: Team) -> None:
        self._trainer, self._figures = trainer, figures
        self._averages = Averages(trainer, team)
        owners = [it for it in (trainer.lightning_module, trainer.datamodule) if it is not None]
        owners += [it for it in trainer.callbacks if is_scripts(it, Callback)]
        self.numbers = Numbers(owners, team, trainer.lightning_module, trainer.strategy.root_device)
        figures.voids.lacks_lists = lambda: self.numbers.lists.lacks_any
        self._named = trainer.ckpt_path, trainer.global_step
        self._hooks_add_tensors = False
        self.begun: int | None = None
        """The last epoch whose start this process's hooks have seen."""

    def save(self) -> Any:
        saved = self._fields(), self._figures.save(), self._checkpoint()
        return *saved, self.numbers.save(), self._averages.save()

    def save_unseen(self) -> Any:
        """Hooks that add tensors do run, since the lines after a replayed `fit` may use those."""
        if self._hooks_add_tensors:
            return self.save()
        with _hiding("on_save_checkpoint", self._hook_owners()):
            saved = self.save()
        saved[2][_UNSEEN] = True
        return saved

    def save_on_trial(self) -> Any:
        saved = self.save()
        if self._keepers:
            with _hiding("on_save_checkpoint", self._hook_owners()):
                self._hooks_add_tensors = count_arrays(saved[2]) > count_arrays(self._checkpoint())
            # Hooks that add an array may have cut it from any other.
            if not self._hooks_add_tensors:
                self._attributes.find_constants([saved[2], self._weights()])
        return saved

    def load(self, saved: Any, place: Place) -> None:
        trainer, (fields, figures, checkpoint, *rest) = self._trainer, saved
        if place.stage in (Stage.STEP, Stage.VALIDATION) and place.epoch != self.begun:
            self.begun = place.epoch
            self._set_fields(copy.deepcopy(fields))
            self._load_checkpoint(checkpoint)
            trainer._logger_connector.reset_results()
            self._figures.load_voids(figures)
            trainer.fit_loop.on_advance_start()
        self._set_fields(fields)
        with self.numbers.loading(rest and rest[0]):
            self._load_checkpoint(checkpoint)
        self._averages.load(rest[1] if rest[1:] else ({}, False))
        trainer.fit_loop.epoch_loop.val_loop._results.clear()
        self._figures.load(figures)

    def follow_model(self) -> None:
        self._figures.metrics.follow_model()

    def resume_anew(self, place: Place) -> int | None:
        trainer, connector = self._trainer, self._trainer._checkpoint_connector
        path, steps = self._named
        if path and trainer.is_global_zero and steps != trainer.global_step:
            tell_of_two_checkpoints(path, steps, trainer.global_step)
        if path and steps > trainer.global_step:
            trainer._logger_connector.reset_results()
            self._figures.forget()
            for metric in metrics_of(trainer.lightning_module).values():
                metric.reset()
            # This process has read the same file already, as the script has told it to.
            connector._restore_modules_and_callbacks(path, weights_only=False)
            connector.restore_training_state()
            connector._loaded_checkpoint = {}
            self._averages.load(({}, False))
            trainer.fit_loop.reset()
            return int(trainer.global_step)
        return (
            trainer.global_step if place.stage is Stage.END and not trainer.fit_loop.done else None
        )

    def note(self, place: Place) -> Callable[[], object]:
        trainer, fields, undo_figures = self._trainer, self._fields(), self._figures.note()
        is_validation = place.stage is Stage.VALIDATION
        # A callback may swap averaged weights in for a validation, by their values or their memory.
        parameters = trainer.lightning_module.parameters() if is_validation else ()
        weights = [(it, it.data, it.data.to("cpu", copy=True)) for it in parameters]
        undo_numbers, undo_checkpoint = self.numbers.note(), self._note_checkpoint()
        undo_averages = self._averages.note()

        def undo() -> None:
            for parameter, memory, before in weights:
                parameter.data = memory.copy_(before)
            undo_checkpoint()
            undo_numbers()
            undo_averages()
            self._set_fields(fields)
            trainer.fit_loop.epoch_loop.val_loop._results.clear()
            undo_figures()

        return undo

    def wants_stop(self) -> bool:
        return bool(self._trainer.should_stop)

    def without_stop(self) -> contextlib.AbstractContextManager[None]:
        return patched(self._trainer, should_stop=False)

    def resize(self, place: Place, batch: int) -> Place:
        batch -= batch % self._trainer.accumulate_grad_batches
        counts = self._trainer.fit_loop.epoch_loop.batch_progress.current
        counts.load_state_dict(dict.fromkeys(counts.state_dict(), batch))
        return place._replace(batch=batch)

    def has_hooks(self) -> bool:
        module, callbacks = self._trainer.lightning_module, self._trainer.callbacks
        owners = *map(type, callbacks), *(getattr(module, it) for it in _AFTER_A_STEP)
        are_lightnings = all(it.__module__.startswith("lightning.") for it in owners)
        return bool(self._averages.buffers()) or not are_lightnings

    def batch_size(self) -> int:
        loaders = self._trainer.fit_loop._combined_loader
        return 1 if loaders is None else batch_size_of(loaders.flattened[0])

    def meet(self, team: Team, purpose: str) -> None:
        if not team.is_aside:
            self._figures.metrics.share(follows_hooks=True)
            self.pool(purpose)

    def pool(self, purpose: str) -> None:
        self._averages.share(lambda mark: self._figures.pool(purpose=purpose, mark=mark))

    def log_late(self, record: Any) -> None:
        with patched(rank_zero_only, rank=0):
            for logger in self._trainer.loggers:
                _loggers.stand_in(logger)
                logger.log_metrics(*record)
                logger.save()

    def _note_checkpoint(self) -> Callable[[], object]:
        """It calls no `on_save_checkpoint`, which may write files, but notes what that can read."""
        trainer = self._trainer
        undo_attributes = self._attributes.note()
        states = deep_copy({"callbacks": call._call_callbacks_state_dict(trainer)})
        of_data = trainer.datamodule is not None and deep_copy(trainer.datamodule.state_dict())

        def undo() -> None:
            undo_attributes()
            if of_data:
                trainer.datamodule.load_state_dict(deep_copy(of_data))
            call._call_callbacks_load_state_dict(trainer, deep_copy(states))
            self._restart_timers()

        return undo

    def _hook_owners(self) -> list[Any]:
        return [self._trainer.lightning_module, *self._trainer.callbacks]

    @functools.cached_property
    def _attributes(self) -> Attributes:
        trainer = self._trainer
        carried = trainer.lightning_module, trainer.strategy.model, *trainer.optimizers
        return Attributes(self._keepers, carried)

    @functools.cached_property
    def _keepers(self) -> list[Any]:
        """Those that keep a state by the checkpoint's hooks."""
        hooks = "on_save_checkpoint", "on_load_checkpoint"
        return [
            it
            for it in self._hook_owners()
            for base in [Callback if isinstance(it, Callback) else LightningModule]
            if all(is_overridden(hook, it, base) for hook in hooks)
        ]

    def _owners(self) -> Iterator[tuple[Any, tuple[str, ...]]]:
        trainer, loop = self._trainer, self._trainer.fit_loop
        yield trainer, ("should_stop",)
        yield trainer._logger_connector, _OF_THE_CONNECTOR
        yield loop, ("_restarting",)
        yield loop.epoch_loop, ("_batches_that_stepped",)
        yield loop.epoch_loop.val_loop, ("_has_run",)
        for it in trainer.callbacks:
            if isinstance(it, ModelCheckpoint):
                yield it, _OF_A_CHECKPOINTER

    def _fields(self) -> Any:
        trainer, path = self._trainer, self._trainer.ckpt_path
        values = [[copy.copy(getattr(it, name)) for name in names] for it, names in self._owners()]
        return values, [it.state_dict() for it in _counters(trainer.fit_loop)], path and str(path)

    def _set_fields(self, fields: Any) -> None:
        trainer, loop, (values, counters, path) = self._trainer, self._trainer.fit_loop, fields
        trainer.training, trainer._checkpoint_connector._ckpt_path = True, path
        for it in (loop, loop.epoch_loop, loop.epoch_loop.val_loop):
            it.on_iteration_done()
        for (owner, names), row in zip(self._owners(), values, strict=True):
            vars(owner).update(zip(names, row, strict=True))
        for counter, state in zip(_counters(loop), counters, strict=True):
            counter.load_state_dict(state)

    def _weights(self) -> dict[str, Tensor]:
        module = self._trainer.lightning_module
        return {name: it.detach() for name, it in module.named_parameters()}

    def _checkpoint(self) -> Any:
        """With names in place of the model's own parameters, wherever a hook has put those."""
        whole = self._trainer._checkpoint_connector.dump_checkpoint(weights_only=False)
        names = {_identity(it): _WEIGHT + name for name, it in self._weights().items()}
        rest: dict[str, Any] = {
            key: [] if key in _LEFT_OUT else value
            for key, value in whole.items()
            if "hparams" not in key and "hyper_parameters" not in key
        }
        return tree_map_only(Tensor, lambda it: names.get(_identity(it), it), rest)

    def _load_checkpoint(self, saved: Any) -> None:
        trainer, connector = self._trainer, self._trainer._checkpoint_connector
        weights = {_WEIGHT + name: it for name, it in self._weights().items()}
        checkpoint = tree_map_only(str, lambda it: weights.get(it, it), saved)
        unseen = self._hook_owners() if saved.get(_UNSEEN) else []
        if unseen and any(map(_has_scripts_hook, self._keepers)):
            # This process replays the lines after a `fit`, and lacks what those hooks keep.
            old_files.files.protect()
        with (
            patched(connector, _loaded_checkpoint=checkpoint),
            _hiding("on_load_checkpoint", unseen),
            warnings.catch_warnings(),
        ):
            warnings.filterwarnings("ignore", "Be aware that when using `ckpt_path`")
            connector.restore_datamodule()
            call._call_lightning_module_hook(trainer, "on_load_checkpoint", checkpoint)
            connector.restore_callbacks()
        self._restart_timers()

    def _restart_timers(self) -> None:
        """A timer adds the time that it has loaded to the time since its start."""
        for it in self._trainer.callbacks:
            if isinstance(it, Timer):
                it._start_time[RunningStage.TRAINING] = time.monotonic()


def _has_scripts_hook(owner: Any) -> bool:
    hooks = owner.on_save_checkpoint, owner.on_load_checkpoint
    return not all(getattr(it, "__module__", "").startswith("lightning.") for it in hooks)


@contextlib.contextmanager
def _hiding(hook: str, owners: list[Any]) -> Iterator[None]:
    with contextlib.ExitStack() as patches:
        for it in filter(_has_scripts_hook, owners):
            patches.enter_context(patched(it, **{hook: lambda *_: None}))
        yield


def _counters(loop: Any) -> Iterator[Any]:
    for it in vars(loop).values():
        if isinstance(it, _BaseProgress):
            yield it
        elif isinstance(it, _Loop):
            yield from _counters(it)


def _identity(tensor: Tensor) -> object:
    return (tensor.data_ptr(), tensor.shape) if tensor.layout is torch.strided else None
