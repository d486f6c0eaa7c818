"""Puts the `Driver`'s calls into Lightning's own training loop, and enters that at any batch."""

import contextlib
import functools
import os
from collections.abc import Callable, Iterator
from typing import Any

from lightning.pytorch import callbacks
from lightning.pytorch.plugins.io import AsyncCheckpointIO
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities.exceptions import SIGTERMException
from lightning.pytorch.utilities.model_helpers import is_overridden
from lightning.pytorch.utilities.signature_utils import is_param_in_hook_signature
from torch.utils._pytree import tree_unflatten

from driftsum import ConfigError
from driftsum.torch._backend import registration
from driftsum.torch._frameworks.driver import Driver, Place, Stage
from driftsum.torch._frameworks.epochs import Epochs
from driftsum.torch._frameworks.patching import patched
from driftsum.torch.lightning._evaluation import Evaluation
from driftsum.torch.lightning._figures import Figures
from driftsum.torch.lightning._metrics import metrics_of
from driftsum.torch.lightning._progress import FitProgress

# Each replaces parameters, schedulers or loaders in the course of training.
_REBUILDERS = (
    callbacks.BaseFinetuning,
    callbacks.BatchSizeFinder,
    callbacks.LearningRateFinder,
    callbacks.ModelPruning,
    callbacks.StochasticWeightAveraging,
)

# The hooks that may log, and that don't run again after a fault.
_OUTSIDE_BODIES = (
    "on_train_start",
    "on_train_epoch_start",
    "on_train_batch_end",
    "on_train_epoch_end",
)


class Fit:
    """One call of `trainer.fit`."""

    def __init__(self, trainer: Any, evaluation: Evaluation, patches: contextlib.ExitStack) -> None:
        self._trainer, self._evaluation, self._team = trainer, evaluation, evaluation.team
        self._loop, self._epoch_loop = trainer.fit_loop, trainer.fit_loop.epoch_loop
        results = self._epoch_loop._results
        self._figures = Figures(trainer, results, self._team, evaluation.metrics)
        self._is_validation_due = False
        self._refuse_what_cannot_be_healed()
        patches.enter_context(patched(self._loop, run=self._run))
        patches.enter_context(self._figures.voids.watching(results))
        if self._team.is_aside:
            patches.enter_context(patched(trainer, num_sanity_val_steps=0))

    def _run(self) -> None:
        trainer, loop = self._trainer, self._loop
        loop.setup_data()
        # A replacement may have read a later checkpoint than the job began with.
        if loop.skip and not (self._team.is_aside and trainer.ckpt_path):
            return
        loop.reset()
        loop.on_run_start()
        scaler = getattr(trainer.precision_plugin, "scaler", None)
        state = [it.scheduler for it in trainer.lr_scheduler_configs] + [scaler] * bool(scaler)
        model, optimizer = trainer.strategy.model, trainer.optimizers[0]
        self._progress = FitProgress(trainer, self._figures, self._team)
        self._driver = Driver(model, optimizer, state, self._progress, steps=trainer.global_step)
        self._evaluation.driver, self._keeper = self._driver, _Keeper(self._driver)
        self._evaluation.begin_validation = self._begin_validation
        with contextlib.ExitStack() as patches:
            for owner, name, wrapper in self._wrappers():
                wrapped = functools.partial(wrapper, getattr(owner, name))
                patches.enter_context(patched(owner, **{name: wrapped}))
            if any(map(_saves_on_exception, trainer.callbacks)):
                patches.enter_context(self._driver.notice.heeded(self._save_at_sigterm))
            self._driver.drive(self._go_on)
            self._driver.log_the_rest()
            loop._restarting = False
            loop.on_run_end()

    def _save_at_sigterm(self) -> None:
        """It raises nothing: `SIGTERMException` exits with 0, which says that the work is done."""
        driver = self._driver
        if driver.has_state and driver.present[0] == self._team.rank:
            with self._team.leaving():
                call._call_callback_hooks(self._trainer, "on_exception", SIGTERMException())

    def _wrappers(self) -> Iterator[tuple[Any, str, Callable[..., Any]]]:
        """Each gets the function that it wraps as its first argument."""
        trainer = self._trainer
        yield self._loop, "setup_data", self._set_data_up
        yield self._loop, "on_advance_start", self._begin_epoch
        yield self._epoch_loop, "_broadcast_sigterm_tensor", lambda _: None
        yield self._epoch_loop, "_should_check_val_fx", self._should_validate
        yield trainer.precision_plugin, "_after_closure", self._clip_and_commit
        yield trainer._logger_connector, "log_metrics", self._log
        yield trainer._logger_connector, "epoch_end_reached", self._end_batches
        yield call, "_call_lightning_module_hook", self._call_module
        yield trainer.profiler, "profile", self._round_callback
        for logger in trainer.loggers:
            yield logger, "log_metrics", functools.partial(_log_and_save, logger)
        for it in trainer.callbacks:
            if isinstance(it, callbacks.LearningRateMonitor):
                yield it, "on_train_batch_start", self._log_rates
                yield it, "on_train_epoch_start", self._log_rates

    def _go_on(self, place: Place) -> None:
        loop, epoch_loop = self._loop, self._epoch_loop
        self._is_validation_due = place.stage is Stage.VALIDATION
        self._keeper.uncommitted.clear()
        if place.stage is not Stage.START:
            if self._is_validation_due:
                epoch_loop.on_advance_end(loop._data_fetcher)
            with patched(epoch_loop, reset=lambda: None):
                self._finish_epoch()
        while not loop.done:
            loop.on_advance_start()
            self._finish_epoch()

    def _begin_epoch(self, begin: Callable[[], None]) -> None:
        self._driver.seed_epoch(self._trainer.current_epoch)
        self._progress.begun = self._trainer.current_epoch
        begin()

    def _finish_epoch(self) -> None:
        self._loop.advance()
        if self._driver.is_in_body:
            # A hook has ended the epoch while gradients were accumulating.
            self._commit()
        self._loop.on_advance_end()
        self._loop.on_iteration_done()
        self._figures.forget()

    def _place(self, stage: Stage) -> Place:
        batches = self._epoch_loop.batch_progress.current.ready
        return Place(stage, self._trainer.current_epoch, batches)

    def _set_data_up(self, set_up: Callable[[], None]) -> None:
        loop = self._loop
        set_up()
        if not isinstance(loop._data_fetcher, _Fetcher):
            loop._data_fetcher.teardown()
            place = functools.partial(self._place, Stage.STEP)
            loop._data_fetcher = _Fetcher(loop, self._driver, place)

    def _clip_and_commit(self, clip: Callable[..., None], *arguments: Any) -> None:
        clip(*arguments)
        self._figures.pool()
        self._evaluation.metrics.share()
        self._check_monitors()
        self._commit()

    def _commit(self) -> None:
        self._driver.commit()
        self._keeper.save()

    def _should_validate(self, ask: Callable[[Any], bool], fetcher: Any) -> bool:
        """One that falls due while gradients accumulate waits for a step, if any is to come."""
        is_due = self._is_validation_due or ask(fetcher)
        if self._trainer._val_check_time_interval is not None:
            is_due = self._team.broadcast(is_due)
        is_last = self._trainer.should_stop and self._loop._can_stop_early
        if is_due and is_last and self._driver.is_in_body:
            self._commit()
        self._is_validation_due = is_due and self._driver.is_in_body
        return is_due and not self._driver.is_in_body

    def _begin_validation(self) -> None:
        self._driver.begin(self._place(Stage.VALIDATION))
        # A replacement has no cached value, and would be alone in gathering.
        for metric in metrics_of(self._trainer.lightning_module).values():
            metric._computed = None

    def _log(self, log: Callable[..., None], *arguments: Any, **options: Any) -> None:
        if loggers := self._trainer.loggers:
            loggers = [] if self._driver.has_logged else loggers
            with patched(self._trainer, _loggers=[*loggers, self._keeper]):
                log(*arguments, **options)

    def _log_rates(self, hook: Callable[..., None], *arguments: Any, **options: Any) -> None:
        """A replacement begins its epoch before it has the job's rates."""
        if not self._team.is_aside:
            self._log(hook, *arguments, **options)

    def _call_module(
        self, call_hook: Callable[..., Any], trainer: Any, name: str, *rest: Any, **options: Any
    ) -> Any:
        result = None
        with self._driver.hook():
            result = call_hook(trainer, name, *rest, **options)
        if name == "on_train_epoch_end":
            self._compute_figures()
        return result

    def _end_batches(self, end: Callable[[], None]) -> None:
        end()
        if self._trainer.training and self._trainer.progress_bar_callback:
            self._compute_figures()

    def _compute_figures(self) -> None:
        """Lightning gathers an epoch's figures when they are first read, as by rank 0's bar."""
        self._figures.results.metrics(on_step=False)
        self._progress.pool("the logged figures")

    @contextlib.contextmanager
    def _round_callback(self, profile: Callable[[str], Any], name: str) -> Iterator[None]:
        """The profiler's is the only code that Lightning puts round each callback."""
        is_callback = name.startswith("[Callback]")
        with self._driver.hook() if is_callback else contextlib.nullcontext(), profile(name):
            yield

    def _check_monitors(self) -> None:
        trainer = self._trainer
        deciders = (*trainer.early_stopping_callbacks, *trainer.lr_scheduler_configs)
        monitors = {it.monitor for it in deciders}
        for it in self._figures.results.values():
            meta = it.meta
            is_shared = it.is_tensor and (meta.on_epoch or meta.sync.should)
            names = {meta.name, meta.forked_name(on_step=True), meta.forked_name(on_step=False)}
            if monitors & names and (meta.fx in _OUTSIDE_BODIES or not is_shared):
                raise ConfigError(
                    f'the course of training depends on "{meta.name}", of which each rank has its '
                    "own part, and a replacement none. Log it in training_step, as a number with "
                    "sync_dist=True, or monitor a figure of the validation's"
                )

    def _refuse_what_cannot_be_healed(self) -> None:
        trainer, module = self._trainer, self._trainer.lightning_module
        refusals = {
            "manual optimization, or without an optimizer. Use driftsum.torch.Replica": (
                not module.automatic_optimization or not trainer.optimizers[0].param_groups
            ),
            "a dataloader_iter, which couldn't go back after a fault": is_param_in_hook_signature(
                module.training_step, "dataloader_iter", explicit=True
            ),
            "reload_dataloaders_every_n_epochs above 1: a replacement would load others": (
                trainer.reload_dataloaders_every_n_epochs > 1
            ),
            "AsyncCheckpointIO, whose writer may be lost unseen. Set DRIFTSUM_CHECKPOINTS": (
                isinstance(trainer.strategy.checkpoint_io, AsyncCheckpointIO)
            ),
        }
        for it in trainer.callbacks:
            refusal = f"{type(it).__name__}, whose changes a replacement would lack"
            refusals[refusal] = isinstance(it, _REBUILDERS)
        refusals[
            "SpikeDetection in a job that heals or resumes, as it can't load its own state"
        ] = _may_load_state() and any(
            isinstance(it, callbacks.SpikeDetection) for it in trainer.callbacks
        )
        for refusal, applies in refusals.items():
            if applies:
                raise ConfigError(f"driftsum.torch.lightning.Strategy can't train with {refusal}")


def _may_load_state() -> bool:
    policy = registration.context().policy
    native = policy._comm._native
    saves = native.has_resumed() or os.environ.get("DRIFTSUM_CHECKPOINTS")
    return bool(saves or native.is_restarted() or policy.may_lose_replicas)


def _log_and_save(logger: Any, log: Callable[..., None], *arguments: Any, **options: Any) -> None:
    """Lightning flushes only what has come from `self.log`."""
    log(*arguments, **options)
    logger.save()


def _saves_on_exception(callback: Any) -> bool:
    if isinstance(callback, callbacks.ModelCheckpoint):
        return bool(callback.save_on_exception)
    is_bar = isinstance(callback, callbacks.ProgressBar)
    return not is_bar and bool(is_overridden("on_exception", callback, callbacks.Callback))


class _Fetcher:
    """Gives the batch that the loop's counters ask for, and opens a training step's body."""

    fetched = 0
    done = False

    def __init__(self, loop: Any, driver: Driver, place: Callable[[], Place]) -> None:
        self._combined, self._driver, self._place = loop._combined_loader, driver, place
        if self._combined._state_dicts():
            raise ConfigError(
                "a loader with a state_dict keeps each rank's own place, which is lost with the "
                "rank. Use a plain DataLoader: Driftsum resumes it in the middle of an epoch too"
            )
        self._is_single = len(loaders := self._combined.flattened) == 1
        self._data = Epochs(loaders[0] if self._is_single else self._combined, loop.max_batches)

    def __iter__(self) -> "_Fetcher":
        return self

    def __next__(self) -> Any:
        _, epoch, index = place = self._place()
        if not self._data.has(epoch, index):
            raise StopIteration
        if begins_step := not self._driver.is_in_body:
            self._driver.begin(place)
        item = self._data.get(epoch, index, begins_step)
        self.done = not self._data.has(epoch, index + 1)
        return (tree_unflatten([item], self._combined._spec), index, 0) if self._is_single else item

    def teardown(self) -> None:
        self._combined.reset()


class _Keeper:
    """A logger for the records that rank 0 may miss."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self.uncommitted: list[Any] = []

    def log_metrics(self, metrics: dict[str, float], step: int) -> None:
        self.uncommitted.append((metrics, step))
        self.save()

    def save(self) -> None:
        while self.uncommitted and not self._driver.is_in_body:
            self._driver.log(self.uncommitted.pop(0))
