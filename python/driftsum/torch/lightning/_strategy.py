"""Lightning's collectives and checkpoints on the `Team`."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from fsspec.core import strip_protocol
from lightning.fabric.utilities.cloud_io import _is_local_file_protocol
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint, Timer
from lightning.pytorch.cli import SaveConfigCallback
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.strategies import DDPStrategy, ddp
from lightning.pytorch.trainer.connectors import data_connector
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities.model_helpers import is_overridden
from torch import Tensor

from driftsum.torch._backend.collectives import kind_of
from driftsum.torch._backend.group import op_of
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team, join
from driftsum.torch._state.carried import write
from driftsum.torch._state.digest import digest, number_of
from driftsum.torch.lightning import _loggers
from driftsum.torch.lightning._evaluation import Evaluation
from driftsum.torch.lightning._fit import Fit

_PREPARED = "the end of prepare_data()"
# Lightning's own barriers. Nobody writes before them, or another rank takes over from who does.
_OWN_BARRIERS = (
    "pre_setup",
    "run-stage",
    "Trainer.save_checkpoint",
    "_CheckpointConnector.resume_end",
)


class _Environment(TorchElasticEnvironment):
    """The launcher has started the processes, whatever `devices` and `num_nodes` say."""

    def node_rank(self) -> int:
        is_first = self.global_rank() == self.local_rank()
        return int(os.environ.get("GROUP_RANK", not is_first))

    def validate_settings(self, num_devices: int, num_nodes: int) -> None:
        pass


class Strategy(DDPStrategy):
    """Takes the place of `DDPStrategy`, with the same keywords for DDP."""

    strategy_name = "driftsum"

    def __init__(self, **options: Any) -> None:
        join()
        own = {"cluster_environment": _Environment(), "process_group_backend": "driftsum"}
        super().__init__(**options | own, init_sync=False)
        self._patches = contextlib.ExitStack()
        self._evaluation: Evaluation | None = None

    @property
    def _team(self) -> Team:
        return join()

    @property
    def root_device(self) -> torch.device:
        device: torch.device = self.parallel_devices[self.local_rank % len(self.parallel_devices)]
        return device

    @property
    def distributed_sampler_kwargs(self) -> dict[str, int]:
        return {"num_replicas": self.world_size, "rank": self.global_rank}

    def setup_environment(self) -> None:
        super().setup_environment()
        self._patches.close()
        trainer, team = self.lightning_module.trainer, self._team
        with team.excused():
            _loggers.keep_one_version(trainer, is_replacement=team.is_aside)
        for patch in (
            # It would make a Gloo group, to wait for `prepare_data`.
            patched(data_connector, _InfiniteBarrier=lambda: team.taking_time(_PREPARED)),
            # It compares the loaders' lengths, as early as in `estimated_stepping_batches`.
            patched(trainer.fit_loop, setup_data=team.alone()(trainer.fit_loop.setup_data)),
            # Its handlers make collectives. The launcher sees to SIGTERM.
            patched(trainer._signal_connector, register_signal_handlers=lambda: None),
            patched(
                ModelCheckpoint,
                file_exists=lambda it, path, _: team.is_taken(str(path), it._fs.exists(path)),
                _link_checkpoint=lambda _, __, *paths: _link(team, *paths),
            ),
            *_excuses(trainer, team),
        ):
            self._patches.enter_context(patch)

    def setup(self, trainer: Any) -> None:
        with patched(ddp, _sync_module_states=self._take_first_weights):
            super().setup(trainer)
        self._evaluation = Evaluation(trainer, self._team, self._patches)
        if trainer.state.fn is TrainerFn.FITTING:
            Fit(trainer, self._evaluation, self._patches)

    def teardown(self) -> None:
        self._patches.close()
        self._evaluation = None
        super().teardown()

    def barrier(self, name: str | None = None, *_: Any, **__: Any) -> None:
        writers = self._team.leaders if name == "post_setup" and self._has_setup_hook() else None
        is_own = name in _OWN_BARRIERS or (name == "post_setup" and not writers)
        self._team.barrier("a barrier", () if is_own else writers)

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        return self._team.for_script(self._team.broadcast(obj, src), src)

    def reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        if not isinstance(tensor, Tensor) or not _is_world(group):
            return super().reduce(tensor, group, reduce_op)
        if self._evaluation and self._evaluation.is_in_batch:
            self._evaluation.need_all()
        op = (reduce_op if isinstance(reduce_op, str) else kind_of(op_of(reduce_op))).lower()
        op = "mean" if op == "avg" else op
        return self._team.for_script(self._team.reduce(tensor, op), op=op)

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        joint = self._team.reduce(torch.tensor(int(decision)), "min" if all else "max")
        return bool(self._team.for_script(joint, op="min"))

    def all_gather(self, tensor: Tensor, group: Any = None, sync_grads: bool = False) -> Any:
        team, evaluation = self._team, self._evaluation
        if not _is_world(group) or (evaluation and evaluation.is_in_training_step):
            return super().all_gather(tensor, group, sync_grads)
        if evaluation:
            evaluation.need_all()
        rows = team.for_script(team.gather(tensor))
        is_stand_in = len(rows) == 1 and (team.is_aside or team.is_cut_off)
        return torch.stack(rows * team.world_size if is_stand_in else rows)

    def save_checkpoint(self, checkpoint: Any, filepath: Any, storage_options: Any = None) -> None:
        def save(path: Any) -> None:
            self.checkpoint_io.save_checkpoint(checkpoint, str(path), storage_options)

        if _is_local_file_protocol(filepath):
            files.publish(self._team, strip_protocol(str(filepath)), save)
        else:
            self._team.by_first(lambda: save(filepath))

    def remove_checkpoint(self, filepath: Any) -> None:
        team = self._team
        team.by_first(lambda: team.confirm() and self.checkpoint_io.remove_checkpoint(filepath))

    def _has_setup_hook(self) -> bool:
        module = self.lightning_module
        return any(is_overridden("setup", it) for it in (module, module.trainer.datamodule))

    def _take_first_weights(self, model: torch.nn.Module) -> None:
        """Before a test or the like. After training, or from a checkpoint, all have them."""
        tensors = [*model.parameters(), *model.buffers()]
        if len(set(self._team.gather_objects(number_of(list(map(digest, tensors)))))) > 1:
            firsts = self._team.broadcast([it.detach().cpu() for it in tensors])
            for tensor, first in zip(tensors, firsts, strict=True):
                write(tensor, first)


def _excuses(trainer: Any, team: Team) -> Iterator[contextlib.AbstractContextManager[None]]:
    """Lightning's own calls agree on a time, a path or a pooled figure, which any rank knows."""
    for owner, name in (
        (EarlyStopping, "_run_early_stopping_check"),
        (ModelCheckpoint, "check_monitor_top_k"),
        (ModelCheckpoint, "on_train_batch_end"),
        (ModelCheckpoint, "setup"),
        (SaveConfigCallback, "setup"),
        (Timer, "_check_time_remaining"),
    ):
        yield patched(owner, **{name: team.excused()(getattr(owner, name))})
    yield patched(type(trainer), log_dir=property(team.excused()(type(trainer).log_dir.fget)))
    # A save calls the script's hooks.
    connector = trainer._checkpoint_connector
    yield patched(connector, dump_checkpoint=team.excused(False)(connector.dump_checkpoint))


def _is_world(group: Any) -> bool:
    return group is None or group is torch.distributed.group.WORLD


def _link(team: Team, file: str, link: str) -> None:
    def make(draft: Path) -> None:
        try:
            draft.symlink_to(os.path.relpath(file, os.path.dirname(link)))
        except OSError:
            shutil.copy(file, draft)

    if os.path.abspath(file) != os.path.abspath(link):
        files.publish(team, link, make)
