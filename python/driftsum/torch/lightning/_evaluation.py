"""Lightning's validation and test loops, which cover all their batches whoever is out.

Up to its logging, a validation during training is a body: after a fault it runs again, with the
replacement if the job waits for that. Any other evaluation is repeated by the ranks that are left.
"""

import contextlib
import copy
import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any

from lightning.fabric.utilities.data import _set_sampler_epoch
from lightning.pytorch.trainer import call
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, DistributedSampler

import driftsum
from driftsum.torch._backend.registration import communicator
from driftsum.torch._frameworks.driver import Driver, Stage
from driftsum.torch._frameworks.epochs import restart_workers
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team
from driftsum.torch._replica.batches import _samplers
from driftsum.torch._state.carried import Modes
from driftsum.torch.lightning._figures import Figures
from driftsum.torch.lightning._metrics import Metrics


class Evaluation:
    def __init__(self, trainer: Any, team: Team, patches: contextlib.ExitStack) -> None:
        self._trainer, self.team = trainer, team
        self.driver: Driver | None = None
        self.begin_validation: Callable[[], None]
        """Set with `driver`, once training has begun."""
        self.metrics = Metrics(trainer.lightning_module, team)
        self._figures: Figures | None = None
        # While ranks are out: those, and this rank's batches as a multiple of its usual number.
        self._absent: list[int] = []
        self._weight = 1.0
        for loop in (
            trainer.fit_loop.epoch_loop.val_loop,
            trainer.validate_loop,
            trainer.test_loop,
        ):
            run = functools.partial(self._run, loop, loop.run)
            patches.enter_context(patched(loop, run=run, setup_data=team.alone()(loop.setup_data)))
        predict = functools.partial(self._predict, trainer.predict_loop.run)
        patches.enter_context(patched(trainer.predict_loop, run=predict))
        patches.enter_context(self.metrics.gathering())

    @property
    def is_in_training_step(self) -> bool:
        return bool(
            self.driver and self.driver.is_in_body and self.driver.place.stage is Stage.STEP
        )

    @property
    def is_in_batch(self) -> bool:
        return self._figures is not None and self._figures.results.batch is not None

    def need_all(self) -> None:
        """For a call that counts on every rank having as many batches as ever."""
        if self._absent and not self.team.is_aside:
            raise driftsum.Incomplete(
                f"this evaluation needs ranks {self._absent}, which are out. The others can take "
                "their batches over if it has a DistributedSampler, and uses self.log or "
                "torchmetrics in place of all_gather",
                ranks=self._absent,
            )

    def _predict(self, run: Callable[[], Any]) -> Any:
        if len(self.team.ranks) < self.team.world_size and not self.team.is_aside:
            raise driftsum.Incomplete("predict() would lack the rows of the ranks that are out")
        return run()

    def _run(self, loop: Any, run: Callable[[], Any]) -> Any:
        loop.setup_data()
        if loop.skip:
            return []
        figures = Figures(self._trainer, loop._results, self.team, self.metrics)
        if self.driver and not self.driver.is_over:
            self.begin_validation()
            return self._run_once(loop, run, figures, self.driver.commit)

        def confirm() -> None:
            self.team.exchange("the last batch of an evaluation")
            if self.team.is_spoilt:
                raise driftsum.Aborted("a rank has been lost during this evaluation")

        def attempt() -> Any:
            undo, modes = figures.note(), Modes(self._trainer.lightning_module)
            try:
                return self._run_once(loop, run, figures, confirm)
            except Exception:
                undo()
                modes.restore()
                self._trainer._logger_connector.epoch_end_reached()
                raise

        # `Replica` refuses collectives before training, but a replacement skips the sanity check.
        comm = communicator()
        with patched(comm, _notes_calls=comm._notes_calls and not self._trainer.sanity_checking):
            return self.team.repeating(attempt)

    def _run_once(
        self, loop: Any, run: Callable[[], Any], figures: Figures, commit: Callable[[], None]
    ) -> Any:
        connector, store = self._trainer._logger_connector, loop._store_dataloader_outputs
        call_hook, log = call._call_lightning_module_hook, connector.log_eval_end_metrics

        def pool_and_store() -> None:
            figures.pool()
            store()

        def call_and_pool(trainer: Any, name: str, *arguments: Any, **options: Any) -> Any:
            result = call_hook(trainer, name, *arguments, **options)
            if name in ("on_validation_epoch_end", "on_test_epoch_end"):
                figures.pool(self._weight)
            return result

        def commit_and_log(metrics: Any) -> None:
            if self.driver and not self.driver.is_over:
                self.metrics.share()
            commit()
            self._absent = []
            log(metrics)

        self._figures = figures
        restart_workers(loop._combined_loader)
        try:
            with (
                self._with_own_buffers(),
                self._shared_out(loop),
                patched(loop, _store_dataloader_outputs=pool_and_store, setup_data=lambda: None),
                patched(call, _call_lightning_module_hook=call_and_pool),
                patched(connector, log_eval_end_metrics=commit_and_log),
            ):
                return run()
        finally:
            self._figures, self._absent, self._weight = None, [], 1.0

    def _with_own_buffers(self) -> contextlib.AbstractContextManager[None]:
        """The set-up needs no rank. All get rank 0's buffers with its weights, as they train."""
        model = self._trainer.strategy.model
        if self._trainer.sanity_checking and isinstance(model, DistributedDataParallel):
            return patched(model, will_sync_module_buffers=lambda: False)
        return contextlib.nullcontext()

    @contextlib.contextmanager
    def _shared_out(self, loop: Any) -> Iterator[None]:
        """Deals the very batches that all ranks would have read to those that are present."""
        team, combined = self.team, loop._combined_loader
        ranks, loaders = team.ranks, combined.flattened
        self._absent = sorted(set(range(team.world_size)) - set(ranks))
        samplers = [_distributed_sampler(it, team.world_size) for it in loaders]
        if None in samplers or combined._mode != "sequential" or not self._absent:
            self.need_all()
            yield
            return
        shares = []
        for loader, sampler, limit in zip(loaders, samplers, loop.max_batches, strict=True):
            _set_sampler_epoch(loader, self._trainer.current_epoch)
            batches: list[Any] = []
            for rank in range(team.world_size):
                with patched(sampler, rank=rank):
                    batches += itertools.islice(loader.batch_sampler, limit)
            shares.append(share := copy.copy(loader))
            own = batches[ranks.index(team.rank) :: len(ranks)]
            vars(share).update(batch_sampler=own, _iterator=None)
        self._weight = sum(map(len, shares)) / sum(loop.max_batches)
        combined.flattened = shares
        try:
            with patched(loop, _max_batches=list(map(len, shares))):
                yield
        finally:
            combined.flattened = loaders


def _distributed_sampler(loader: object, world_size: int) -> DistributedSampler[Any] | None:
    is_batched = isinstance(loader, DataLoader) and loader.batch_sampler is not None
    found = (it for it in _samplers(loader) if is_batched and isinstance(it, DistributedSampler))
    return next((it for it in found if it.num_replicas == world_size), None)
