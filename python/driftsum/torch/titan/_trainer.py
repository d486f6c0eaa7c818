"""TorchTitan's trainer, with each of its training steps as one of `Replica`'s iterations.

Each replica is a `torch.distributed` world of its own, in which TorchTitan shards, pipelines and
saves as ever. Only this module knows of the other replicas.
"""

import copy
import dataclasses
import logging
import os
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import timedelta
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.checkpoint.api import CheckpointException
from torchtitan.distributed.utils import set_pg_timeouts
from torchtitan.observability import structured_logger
from torchtitan.tools import filesystem
from torchtitan.trainer import Trainer
from torchtitan.training_engine import TrainingEngine

import driftsum
from driftsum.torch._backend.inside import ReplicaStore, outwait
from driftsum.torch._checkpoint.aside import write_aside
from driftsum.torch._checkpoint.folder import cancel_saves, reader_of, version_of
from driftsum.torch._replica.training import Commit
from driftsum.torch._state.carried import unpickle
from driftsum.torch.titan import _refusals
from driftsum.torch.titan._background import Background
from driftsum.torch.titan._loader import ReplicaLoader, pickle, validate_on_all_streams
from driftsum.torch.titan._resuming import Origin, TitanReplica

_log = logging.getLogger(__name__)
_POLL_S = 1


def with_replicas(
    config: Any,
    *,
    replica_size: int,
    max_missing: int | None = None,
    last_wait_seconds: float = 60,
    last_save_seconds: float = 600,
) -> "ReplicaTrainer.Config":
    """Makes a `Trainer.Config` train in replicas, each of `replica_size` consecutive ranks.

    Its `parallelism` then describes one replica, and `training.num_tokens_per_train_step` all of
    them together. Driftsum's other settings come from the `DRIFTSUM_*` variables.

    Args:
        max_missing: how many ranks may be out while the rest train on; by default one replica's.
        last_wait_seconds: how long the end of training waits for a replica that is out.
        last_save_seconds: how long a replica has for the last checkpoint, before the next tries.
    """
    if type(config) is not Trainer.Config:
        raise driftsum.ConfigError(
            f"with_replicas takes a plain Trainer.Config. This is a {type(config).__qualname__}, "
            "whose trainer it would replace"
        )
    return ReplicaTrainer.Config(
        **{field.name: getattr(config, field.name) for field in dataclasses.fields(config)},
        replica_size=replica_size,
        max_missing=replica_size if max_missing is None else max_missing,
        last_wait_seconds=last_wait_seconds,
        last_save_seconds=last_save_seconds,
    )


class _Peers:
    """The ranks that have this rank's position in each replica."""

    def __init__(self, comm: driftsum.Communicator, replica_size: int) -> None:
        ranks = range(comm.shard, comm.world_size, replica_size)
        self._group = comm.group(ranks, name="TorchTitan's peers")

    def gather(self, value: object) -> dict[int, Any]:
        """Each present replica's value, by its index. After an abort it is this one's alone.

        It must not raise then, since the rest of the replica goes on in the other library.
        """
        group, own = self._group, np.frombuffer(pickle(value), np.uint8)
        try:
            sizes = np.zeros(group.world_size, np.int64)
            sizes[group.rank] = own.size
            group.all_reduce(sizes, op="max")
            rows = np.zeros((group.world_size, sizes.max()), np.uint8)
            rows[group.rank, : own.size] = own
            group.all_reduce(rows, op="max")
        except (driftsum.Aborted, driftsum.AgentLost):
            return {group.rank: value}
        return {at: unpickle(rows[at, :size].tobytes()) for at, size in enumerate(sizes) if size}


class _Engine(TrainingEngine):
    """Leaves the update out of `optim_step`, for `update` to make once the step has committed."""

    def join(self, comm: driftsum.Communicator, loader: ReplicaLoader, on_commit: Any) -> None:
        _refusals.check_hooks(self.optim.optimizers)
        self.origin: Origin | None = None
        self.shard, self.background = comm.shard, Background(comm.shard == 0)
        if hasattr(self, "checkpointer"):
            self._take_checkpointer_over()
            self.origin = Origin(self)
            if "dataloader" in self.checkpointer.exclude_from_loading:
                loader.completed_steps = lambda: self.num_completed_steps
            if not comm.joined_late:
                self.load_checkpoint()
                self.origin.note_load()
        self.loaded_step = self.num_completed_steps
        self.replica = TitanReplica(
            nn.ModuleList(self.model_parts),
            self.optim.optimizers,
            update=self.update,
            state=[self.optim.lr_schedulers, self, loader],
            on_commit=on_commit,
            check_loader=False,
            comm=comm,
        )
        self.replica._attempts.updates.value = self.num_completed_steps
        self.replica._training.engine, self.replica._healing.framework = self, self.origin
        # Every replica has built or loaded the same.
        self.replica._initial.are_spread = True
        # There are none, and the check's hook would be compiled into every layer.
        self.replica._checks.teachers = None
        self.peers, self._loader = _Peers(comm, self.config.replica_size), loader
        # `Optim.step` clips, checks that all is finite, and updates. This copy updates nothing.
        self._clipper = copy.copy(self.optim)
        self._clipper.optimizers = self._clipper.lr_schedulers = SimpleNamespace(step=lambda: None)
        self._clipper._run_update = self._clipper._update

    def save_in_turn(self, replicas: list[int]) -> None:
        """An error of the disk ends no process, or a full disk would end one after the other."""
        step, checkpointer = self.num_completed_steps, self.checkpointer

        def succeeds(action: Callable[[], object]) -> bool:
            try:
                action()
            except (CheckpointException, OSError):
                _log.exception("replica %d has failed to write a checkpoint", self.replica.index)
                return False
            return True

        # A replica whose last save has failed in the background leaves this one to the next.
        if self.replica._saving.turns.take(
            replicas,
            lambda: not checkpointer.save_future or succeeds(checkpointer.maybe_wait_for_saving),
            lambda _: succeeds(self.save_checkpoint),
        ):
            self.background.begun = step
        else:
            _log.error("no replica is known to have written the checkpoint of step %d", step)

    def _take_checkpointer_over(self) -> None:
        checkpointer, storage = self.checkpointer, self.checkpointer._storage
        self._load, checkpointer._load_checkpoint = checkpointer._load_checkpoint, self._load_known
        self._write, checkpointer.dcp_save = checkpointer.dcp_save, self._write_aside
        self._is_due, checkpointer._should_save = checkpointer._should_save, self._is_due_or_owed
        self.list_all, storage.listdir = storage.listdir, self._list_settled
        self._purge_all = checkpointer._purge_stale_checkpoints
        checkpointer._purge_stale_checkpoints = self._try_to_purge
        if purges := getattr(checkpointer, "purge_queue", None):
            self._purge, purges.put = purges.put, self._cancel_and_purge

    def _is_due_or_owed(self, step: int, last_step: bool = False) -> bool:
        """A lost checkpoint is made up for only once, or a full disk would slow every step."""
        is_owed = self.background.is_lost and self._is_due(self.background.begun)
        return bool(self._is_due(step, last_step) or is_owed)

    def _load_known(self, states: Any, checkpoint_id: str, **options: Any) -> None:
        """Refuses one that a later version of Driftsum has written."""
        if not options["from_hf"]:
            reader_of(checkpoint_id)
        self._load(states, checkpoint_id, **options)

    def _try_to_purge(self, **options: Any) -> None:
        """Only the first rank purges, and the others go on to wait for it in the save."""
        try:
            self._purge_all(**options)
        except OSError:
            _log.exception("replica %d has failed to delete old checkpoints", self.replica.index)

    def _write_aside(self, state: dict[str, Any], checkpoint_id: str, **options: Any) -> Any:
        """Two replicas may write the last step's folder, and a resumed job one that exists."""

        def write(subfolder: str) -> Any:
            return self._write(state, checkpoint_id=subfolder, **options)

        def is_outdated() -> bool:
            checkpointer = self.checkpointer
            return any(
                (checkpointer._parse_step(name) or 0) > step
                and checkpointer._is_valid_checkpoint(f"{checkpointer.folder}/{name}")
                for name in self.list_all(checkpointer.folder)
            )

        step = self.num_completed_steps
        future = write_aside(write, checkpoint_id, step, self.replica.group, is_outdated)
        self.background.own = step, future
        return future

    def _cancel_and_purge(self, folder: str | None) -> None:
        """A paused replica may be writing there. None ends TorchTitan's purging thread."""
        if folder:
            cancel_saves(folder)
        self._purge(folder)

    def _list_settled(self, folder: str) -> list[str]:
        """Leaves out the unfinished checkpoints after the newest whole one up to this step.

        Before it saves, TorchTitan deletes every unfinished checkpoint as abandoned. But another
        replica may be writing that, in the background or because this one was paused.
        """
        checkpointer = self.checkpointer
        steps = {name: checkpointer._parse_step(name) or 0 for name in self.list_all(folder)}
        whole = {it for it in steps if checkpointer._is_valid_checkpoint(f"{folder}/{it}")}
        # Later ones may be an earlier run's, if this one has resumed from before them.
        so_far = (steps[it] for it in whole if steps[it] <= self.num_completed_steps)
        newest = max(so_far, default=0)
        return [name for name, step in steps.items() if name in whole or step <= newest]

    def forward_backward(self, *, global_loss_token_counts: Tensor, **rest: Any) -> Any:
        """Divides the loss by the replicas' mean number of tokens, instead of this one's own.

        The mean of the replicas' gradients then gives every token the same weight.
        """
        own = global_loss_token_counts.cpu()
        gathered = self.peers.gather((own.clone(), self._loader.next_place))
        self._next_places = {replica: place for replica, (_, place) in gathered.items()}
        mean = torch.stack([counts for counts, _ in gathered.values()]).sum(0) / len(gathered)
        self.share_of_tokens = float((own / mean).flatten()[0])
        with self.replica.no_sync():
            return super().forward_backward(global_loss_token_counts=mean, **rest)

    def optim_step(self) -> Any:
        self.replica.average_gradients()
        return self._clipper.step(self.loss, current_step=self.num_completed_steps + 1)

    def update(self) -> None:
        self.optim.optimizers.step()
        self.optim.lr_schedulers.step()
        self._loader.advance(self._next_places)
        self.num_completed_steps += 1


class ReplicaTrainer(Trainer):
    """What the result of `with_replicas` builds."""

    @dataclass(kw_only=True, slots=True)
    class Config(Trainer.Config):
        replica_size: int
        max_missing: int
        last_wait_seconds: float
        last_save_seconds: float

    engine_cls = _Engine

    def __init__(self, config: Config) -> None:
        _refusals.check_config(config)
        size = config.replica_size
        self._comm = comm = driftsum.init(replica_size=size, max_missing=config.max_missing)
        # TorchTitan finds its world in torchrun's variables, so these describe the replica.
        self._store = ReplicaStore(comm, None).server
        os.environ.update(
            RANK=str(comm.shard),
            WORLD_SIZE=str(size),
            MASTER_ADDR=self._store.host,
            MASTER_PORT=str(self._store.port),
            TORCHELASTIC_USE_AGENT_STORE="True",
        )
        super().__init__(_for_one_replica(config, comm))
        if config.validator and config.validator.steps > 0:
            validate_on_all_streams(self.validator, comm.world_size // size)
        self._report: tuple[float, float, float, dict[str, Any]] | None = None
        self._has_committed = False

    def train(self) -> None:
        engine, config, metrics = self.engine, self.config, self.metrics_processor
        engine.join(self._comm, self.dataloader, self._on_commit)
        outwait(self._comm)
        replica, per_step = engine.replica, self.gradient_accumulation_steps
        # A step's figures are final only once it has committed.
        self._log_step, metrics.log = metrics.log, self._prepare_report

        def step(completed: int) -> None:
            structured_logger.set_step(completed + 1)
            self._report = None
            batches = self.dataloader.batches(per_step * self.num_pp_microbatches)
            self.train_step(self.microbatch_generator(batches))

        engine.start_profiler()
        try:
            replica.run(config.training.steps, step)
        finally:
            metrics.log = self._log_step
            engine.close_profiler()
        has_steps_left = engine.loaded_step < config.training.steps
        saves = has_steps_left and config.checkpointer and not config.checkpointer.load_only
        # A job that has resumed from an earlier step finds another run's last checkpoint there.
        old_version = version_of(self._last_folder()) if saves and self._comm.shard == 0 else None
        replica.wait_for_all(config.last_wait_seconds)
        if saves:
            self._save_last(old_version)
        self._comm.close()
        _log.info("Training completed")

    def _last_folder(self) -> str:
        return str(self.engine.checkpointer._create_checkpoint_id(self.engine.num_completed_steps))

    def _save_last(self, old_version: object) -> None:
        """The replicas that are present take turns at the last checkpoint, until it is whole.

        A launcher forgives a lost replica, so with one writer the job could end well without it.
        """
        engine, replica = self.engine, self.engine.replica
        earlier = replica.present.index(replica.index)
        own_turn = time.monotonic() + earlier * self.config.last_save_seconds
        while earlier:
            verdict = [False, False]
            if self._comm.shard == 0:
                is_whole = version_of(self._last_folder()) not in (None, old_version)
                verdict = [is_whole, time.monotonic() > own_turn]
            dist.broadcast_object_list(verdict, 0, replica.group)
            is_whole, is_own_turn = verdict
            if is_whole:
                return
            if is_own_turn:
                break
            time.sleep(_POLL_S)
        engine.save_checkpoint(last_step=True)

    def _prepare_report(
        self, _: int, loss: float, worst: float, norm: float, extra_metrics: dict[str, Any]
    ) -> None:
        """Turns the replica's losses into the job's. See `_Engine.forward_backward`."""
        share = self.engine.share_of_tokens
        gathered = self.engine.peers.gather((loss, worst / share if share else 0.0))
        losses, worsts = zip(*gathered.values(), strict=True)
        self._report = sum(losses) / len(losses), max(worsts), norm, extra_metrics

    def _on_commit(self, commit: Commit) -> None:
        engine, config, step = self.engine, self.config, commit.iteration + 1
        if engine.origin:
            engine.origin.note_commit()
        if self._report:
            *figures, extra = self._report
            # TorchTitan has counted one replica's tokens, as if that had been in every step.
            shares = step * engine.replica.count - self.dataloader.absences
            tokens = extra["n_tokens_seen"] * shares // step
            extra |= {"n_tokens_seen": tokens, "replicas": len(commit.replicas)}
            self._log_step(step, *figures, extra_metrics=extra)
        is_due = config.checkpointer and engine.checkpointer._should_save(step)
        if is_due and step < config.training.steps:
            engine.save_in_turn(commit.replicas)
        if config.validator and self.validator.should_validate(step):
            self.validator.validate(engine.model_parts, step)
        engine.step_profiler()
        if not self._has_committed:
            self._has_committed = True
            timeout = timedelta(seconds=config.comm.train_timeout_seconds)
            set_pg_timeouts(timeout, engine.parallelism_context)
            outwait(self._comm)


def _for_one_replica(config: Any, comm: driftsum.Communicator) -> Any:
    """Gives the replica its share of the data, and its own folder for all but checkpoints."""
    count, config = comm.world_size // config.replica_size, copy.copy(config)
    if (tokens := config.training.num_tokens_per_train_step) > 0:
        if tokens % count:
            raise driftsum.ConfigError(
                f"{count} replicas can't share the {tokens} of training.num_tokens_per_train_step"
            )
        config.training = replace(config.training, num_tokens_per_train_step=tokens // count)
    config.dataloader = ReplicaLoader.Config(
        inner=config.dataloader,
        replica=comm.replica,
        replicas=count,
        max_num_documents=config.dataloader.max_num_documents,
        num_mtp_layers=config.dataloader.num_mtp_layers,
    )
    if config.checkpointer:
        folder = filesystem.join(config.dump_folder, config.checkpointer.folder)
        folder = folder if filesystem.is_remote(folder) else os.path.abspath(folder)
        config.checkpointer = replace(config.checkpointer, folder=folder)
    config.dump_folder = filesystem.join(config.dump_folder, f"replica_{comm.replica}")
    # Replicas must start from the same weights, and any host may be missing at the start.
    if config.debug.seed is None:
        seed = zlib.crc32(os.environb.get(b"DRIFTSUM_JOB", b"")) >> 1
        config.debug = replace(config.debug, seed=seed)
    return config
