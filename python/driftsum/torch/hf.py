"""The Hugging Face Trainer, on ranks that may be lost and replaced::

    from driftsum.torch.hf import Trainer

Import it before making any `TrainingArguments`, which then start Driftsum in place of NCCL or Gloo.
"""

import contextlib
import copy
import functools
import json
import os
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
import transformers
from transformers import trainer as trainer_module
from transformers.trainer_callback import CallbackHandler, ExportableState
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR, get_last_checkpoint, sort_checkpoints

from driftsum import ConfigError
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.accelerator import PLACE_FILE, Loader, TeamAccelerator
from driftsum.torch._frameworks.driver import Driver, Place, Progress, Stage
from driftsum.torch._frameworks.epochs import Epochs
from driftsum.torch._frameworks.numbers import Numbers, is_scripts
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team, join
from driftsum.torch._replica.saving import tell_of_two_checkpoints

__all__ = ["Trainer"]

_COUNTERS = (
    "_tr_loss",
    "_total_loss_scalar",
    "_globalstep_last_logged",
    "_initial_global_step",
    "_initial_num_input_tokens_seen",
    "current_flos",
    "_undealt",
)
# A job that resumes may have other arguments, or another number of ranks.
_OF_THE_PROCESS = (
    "is_local_process_zero",
    "is_world_process_zero",
    "max_steps",
    "num_train_epochs",
)


class Trainer(transformers.Trainer):
    """Takes the place of `transformers.Trainer`, with the same arguments.

    For another trainer, derive from both: `class Mine(Seq2SeqTrainer, driftsum.torch.hf.Trainer)`.
    """

    _run: "_Run | None" = None
    _skipped_checkpoint: Any = None
    # A training step, and how many evaluations have followed it.
    _evaluations = (0, 0)
    # PyTorch's generator, as the last `train` has left it.
    _left_at: torch.Tensor | None = None
    # See `Loader.for_training`.
    _undealt = -1
    _tr_loss: torch.Tensor

    def create_accelerator_and_postprocess(self) -> None:
        with patched(trainer_module, Accelerator=TeamAccelerator):
            super().create_accelerator_and_postprocess()
        self._team: Team = self.accelerator.team
        # It only saves memory, and a step's gradients are averaged once.
        self.accelerator.gradient_state.plugin_kwargs.pop("sync_each_batch", None)
        # The Trainer would join lists of rows wrongly, where tensors give the right result.
        if self.args.eval_use_gather_object and not self.args.eval_do_concat_batches:
            gather = self.accelerator.gather_for_metrics
            self.gather_function = functools.partial(gather, use_gather_object=True)

    def train(
        self, resume_from_checkpoint: Any = None, trial: Any = None, *rest: Any, **options: Any
    ) -> Any:
        self._refuse_what_cannot_be_healed(trial)
        # A replacement takes the job's state, and the checkpoint may have been deleted since.
        self._skipped_checkpoint = self._team.is_aside and resume_from_checkpoint
        checkpoint = None if self._skipped_checkpoint else resume_from_checkpoint
        self._run = None
        self._finish_moves(checkpoint)
        with patched(self.callback_handler, call_event=self._call_event):
            result = super().train(checkpoint, trial, *rest, **options)
        self._left_at = torch.get_rng_state()
        return result

    def evaluation_loop(self, dataloader: Any, *arguments: Any, **options: Any) -> Any:
        if type(dataloader) is not Loader:
            raise ConfigError(
                "the ranks that are present can't share this loader's batches out. Have "
                "get_eval_dataloader() return self.accelerator.prepare(DataLoader(...))"
            )
        loop, gather = super().evaluation_loop, self.gather_function
        if gather == self.accelerator.gather:
            # `Seq2SeqTrainer` would keep the padding, whose size depends on who is present.
            gather = self.accelerator.gather_for_metrics

        seed = self._seed_for_evaluation()

        def evaluate() -> Any:
            # The Trainer replaces this at the loop's end, where a second try needs the same.
            with (
                patched(self, gather_function=gather),
                patched(dataloader, forward_seed=seed),
                # Or a batch's weight would depend on which others are read at the same time.
                patched(self.args, average_tokens_across_devices=False),
            ):
                return loop(dataloader, *arguments, **options)

        return self._team.repeating(evaluate)

    def log(self, logs: dict[str, float], *arguments: Any, **options: Any) -> None:
        is_quiet = self._run and self._run.driver.has_logged
        quiet = patched(self.state, is_world_process_zero=False, is_local_process_zero=False)
        with quiet if is_quiet else contextlib.nullcontext():
            super().log(logs, *arguments, **options)
        if self._run:
            self._run.driver.log(self.state.log_history[-1])

    def save_model(self, output_dir: Any = None, _internal_call: bool = False) -> None:
        save = functools.partial(super().save_model, _internal_call=True)
        self.accelerator.publish(output_dir or self.args.output_dir, save)
        if self.args.push_to_hub and not _internal_call:
            push = functools.partial(
                self.push_to_hub, "Model save", revision=self.args.hub_revision
            )
            self._team.by_first(self.accelerator.as_only_process()(push))

    def store_flos(self) -> None:
        """Each training step has added them up already, since a rank's count is lost with it."""

    def _finish_moves(self, checkpoint: Any) -> None:
        if isinstance(checkpoint, str | os.PathLike):
            files.finish_moves(checkpoint)
        elif checkpoint:
            for folder in Path(self.args.output_dir).glob(f"{PREFIX_CHECKPOINT_DIR}-*"):
                files.finish_moves(folder)

    def _load_if_later(self) -> str | None:
        """Gives the folder that `train` was to resume from, if that is ahead of the state."""
        self._finish_moves(folder := self._skipped_checkpoint)
        if folder is True:
            folder = os.path.isdir(root := self.args.output_dir) and get_last_checkpoint(root)
        if not (folder and (file := Path(folder, trainer_module.TRAINER_STATE_NAME)).exists()):
            return None
        own, named = self.state, transformers.TrainerState.load_from_json(file)
        if self._team.rank == 0 and named.global_step != own.global_step:
            tell_of_two_checkpoints(folder, named.global_step, own.global_step)
        if named.global_step <= own.global_step:
            return None
        self._load_from_checkpoint(folder)
        self._init_training_state(own.max_steps, 1, own.num_train_epochs, folder, None)
        self._load_optimizer_and_scheduler(folder)
        self._load_scaler(folder)
        self._initial_global_step = self._globalstep_last_logged = named.global_step
        self._initial_num_input_tokens_seen = named.num_input_tokens_seen
        self._tr_loss, self._total_loss_scalar = torch.zeros_like(self._tr_loss), 0.0
        return str(folder)

    def _seed_for_evaluation(self) -> int:
        """By the place in the training, until the script has seeded or drawn after that."""
        is_training = self._run and not self._run.driver.is_over
        if is_training or (
            self._left_at is not None and self._left_at.equal(torch.get_rng_state())
        ):
            step, (last, count) = self.state.global_step, self._evaluations
            self._evaluations = step, 1 + (count if last == step else 0)
            return hash((self.args.seed, *self._evaluations))
        return self._team.broadcast(int(torch.randint(1 << 62, (), device="cpu")))

    def _refuse_what_cannot_be_healed(self, trial: Any) -> None:
        args = self.args
        refusals = {
            "auto_find_batch_size: a replacement could find another": args.auto_find_batch_size,
            "a search of hyperparameters: a replacement would begin it again": trial is not None,
            "LOMO: it changes weights before the commit": "lomo" in args.optim,
            "save_on_each_node: any host may have to write, so all need one folder": (
                args.save_on_each_node
            ),
            "enable_jit_checkpoint: set DRIFTSUM_CHECKPOINTS instead": args.enable_jit_checkpoint,
            "a model that is sharded as it is loaded": self.is_distributed_loading_by_transformers,
        }
        for refusal, applies in refusals.items():
            if applies:
                raise ConfigError(f"driftsum.torch.hf.Trainer can't train with {refusal}")

    def _call_event(self, event: str, args: Any, state: Any, control: Any, **options: Any) -> Any:
        handler, run = self.callback_handler, self._run
        if event == "on_epoch_begin" and not run:
            return control
        for callback in handler.callbacks:
            # One by one, so that a fault in one callback leaves none of the others out.
            (single := copy.copy(handler)).callbacks = [callback]
            with run.driver.hook() if run else contextlib.nullcontext():
                control = CallbackHandler.call_event(single, event, args, state, control, **options)
        if event == "on_pre_optimizer_step" and run:
            run.commit()
        elif event == "on_substep_end" and run:
            run.driver.give_up_if_aborted()
        return control

    def _evaluate(self, *arguments: Any, **options: Any) -> Any:
        """Like the first epoch's start, `eval_on_start` is put off until `_Run` knows its place."""
        return super()._evaluate(*arguments, **options) if self._run else {}

    def _run_epoch(self, **loop: Any) -> None:
        """The Trainer's call for the first epoch runs them all."""
        self._run = run = _Run(self, super()._run_epoch, loop)
        run.driver.drive(run.go_on)
        self.control.should_training_stop = True

    def _get_num_items_in_batch(self, *arguments: Any) -> Any:
        """The Trainer multiplies by all ranks, but gradients are averaged over those present."""
        count = super()._get_num_items_in_batch(*arguments)
        if count is None or not self.args.average_tokens_across_devices:
            return count
        present, world_size = len(self._team.ranks), self._team.world_size
        return count if present == world_size else count * world_size / present

    def _maybe_log_save_evaluate(self, *arguments: Any, **options: Any) -> None:
        if self._run and self._run.driver.is_in_body:
            # A callback has ended the epoch while gradients were accumulating.
            self._run.commit()
        with patched(trainer_module, nested_gather=lambda mean_loss, *_: mean_loss):
            super()._maybe_log_save_evaluate(*arguments, **options)

    def _load_rng_state(self, checkpoint: str | None) -> None:
        """Each training step is seeded by its number."""

    def _export_callbacks(self) -> None:
        """The Trainer does it only on the rank that writes, but a heal may take any rank's."""
        exported = dict(self.state.stateful_callbacks)
        for it in (*self.callback_handler.callbacks, self.control):
            if isinstance(it, ExportableState):
                earlier = exported.get(name := type(it).__name__)
                exported[name] = [*earlier, it.state()] if isinstance(earlier, list) else it.state()
        self.state.stateful_callbacks = exported

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        state, save, folder = self.state, super()._save_checkpoint, self._get_output_dir(trial)
        path, best = (
            os.path.join(folder, f"{PREFIX_CHECKPOINT_DIR}-{step}")
            for step in (state.global_step, state.best_global_step)
        )
        if best == path or self._team.broadcast(os.path.isdir(best)):
            state.best_model_checkpoint = best
        self._export_callbacks()

        def write(draft: Path) -> None:
            with (
                self.accelerator.as_only_process(),
                patched(self, _get_output_dir=lambda trial: str(draft.parent)),
                patched(self, _push_from_checkpoint=lambda folder: None),
                # The Trainer may name the draft as the best checkpoint.
                patched(state, best_model_checkpoint=None),
                patched(state, stateful_callbacks=copy.deepcopy(state.stateful_callbacks)),
            ):
                save(model, trial)
            state.save_to_json(draft / trainer_module.TRAINER_STATE_NAME)
            if self._run and self._run.is_stream:
                (draft / PLACE_FILE).write_text(json.dumps({"undealt": self._undealt}))

        def outdated() -> list[str]:
            found = [Path(it) for it in sort_checkpoints(folder, use_mtime=True)]
            kept = {Path(path), Path(state.best_model_checkpoint or path)}
            excess = max(len(found) - self.args.save_total_limit, 0)
            return [str(it) for it in found if it not in kept][:excess]

        files.publish(self._team, path, write)
        if self.args.push_to_hub:
            self._push_from_checkpoint(path)
        if (self.args.save_total_limit or 0) > 0:
            files.remove(self._team, outdated)


class _Run(Progress):
    """One call of `train`."""

    numbers: Numbers

    def __init__(self, trainer: Trainer, run_epoch: Callable[..., None], loop: Any) -> None:
        """`loop` has the arguments of the Trainer's `run_epoch`."""
        self._trainer, self._run_epoch, self._loop = trainer, run_epoch, loop
        self._loader = loader = loop["train_dataloader"]
        self._begun: int | None = None
        # The last epoch to begin, and `state.epoch` at that time, which may be no integer.
        self._start: tuple[int, float | None] | None = None
        self.is_stream = type(loader) is Loader and loader._is_stream
        trainer._undealt = self._undealt_in(loop["resume_from_checkpoint"])
        optimizer, scaler = trainer.optimizer.optimizer, trainer.accelerator.scaler
        callbacks = trainer.callback_handler.callbacks
        owners = (it for it in callbacks if is_scripts(it, transformers.TrainerCallback))
        self.numbers = Numbers(owners, trainer._team, loop["model"], trainer.args.device)
        # The `max_steps` of the run whose state this one has taken.
        self._planned = trainer.state.max_steps
        self.driver = Driver(
            loop["model"],
            optimizer,
            [it for it in (trainer.lr_scheduler, scaler) if it],
            self,
            steps=trainer.state.global_step,
            seed=loader.seed if type(loader) is Loader else 0,
            has_skipped_checkpoint=bool(trainer._skipped_checkpoint),
        )

    def go_on(self, place: Place) -> None:
        trainer, loop = self._trainer, self._loop
        first, skipped = place.epoch, place.batch
        if place.stage is Stage.START:
            _, first, skipped = self._place_by_step()
            if trainer.args.eval_on_start:
                trainer._evaluate(None, loop["ignore_keys_for_eval"], skip_scheduler=True)
        for epoch in range(first, trainer.state.num_train_epochs):
            self._begin_epoch(epoch)
            resumed = {
                "train_dataloader": self._batches(epoch, skipped),
                "epoch": epoch,
                "epochs_trained": epoch,
                "steps_trained_in_current_epoch": skipped,
                "resume_from_checkpoint": "",
            }
            with (
                patched(trainer, get_resumed_dataloader=lambda batches, _: batches),
                patched(trainer.args, ignore_data_skip=False),
            ):
                self._run_epoch(**loop | resumed)
            if trainer.control.should_training_stop:
                return
            skipped = 0

    def commit(self) -> None:
        trainer = self._trainer
        own = torch.tensor([trainer._tr_loss.item(), trainer.current_flos], dtype=torch.float64)
        losses, flos = torch.stack(self.driver.team.gather(own)).T
        trainer._tr_loss.fill_(losses.mean().item())
        trainer.state.total_flos += flos.sum().item()
        trainer.current_flos = 0
        self.driver.commit()

    def save(self) -> Any:
        return *self._fields(), self.numbers.save(), self._trainer.state.max_steps, self._start

    def resume_anew(self, place: Place) -> int | None:
        trainer = self._trainer
        asks_for_more = self._planned <= trainer.state.global_step < trainer.state.max_steps
        if folder := trainer._load_if_later():
            trainer._undealt = self._undealt_in(folder)
        elif not (place.stage is Stage.END and asks_for_more):
            return None
        self._begun, trainer.control.should_training_stop = None, False
        return int(trainer.state.global_step)

    def _fields(self) -> Any:
        trainer = self._trainer
        return (
            {name: it for name, it in vars(trainer.state).items() if name not in _OF_THE_PROCESS},
            dict(vars(trainer.control)),
            {name: copy.deepcopy(getattr(trainer, name)) for name in _COUNTERS},
            {key: copy.deepcopy(it.state().get("attributes", {})) for key, it in self._stateful()},
        )

    def load(self, saved: Any, place: Place) -> None:
        saved, rest = saved[:4], saved[4:]
        # Only earlier releases have stored none to take this one's place.
        self._trainer._undealt = place.epoch if place.batch else -1
        self._start = rest[2] if rest[2:] else None
        if place.stage is Stage.STEP and place.epoch != self._begun:
            self._restore(copy.deepcopy(saved))
            epoch, seen = self._start or (None, None)
            self._trainer.state.epoch = seen if epoch == place.epoch else place.epoch
            self._begin_epoch(place.epoch)
        with self.numbers.loading(rest and rest[0]):
            self._restore(saved)
        self._planned = rest[1] if rest else saved[0].get("max_steps", self._planned)

    def note(self, place: Place) -> Callable[[], object]:
        saved, records = self._fields(), len(self._trainer.state.log_history)
        undo_numbers = self.numbers.note()

        def undo() -> None:
            self._restore((*saved[:2], *copy.deepcopy(saved[2:])))
            undo_numbers()
            del self._trainer.state.log_history[records:]

        return undo

    def wants_stop(self) -> bool:
        state, control = self._trainer.state, self._trainer.control
        return bool(control.should_training_stop and state.global_step < state.max_steps)

    def without_stop(self) -> contextlib.AbstractContextManager[None]:
        return patched(self._trainer.control, should_training_stop=False)

    def resize(self, place: Place, batch: int) -> Place:
        """The schedule counts training steps, so the Trainer's own resume does the same."""
        return self._place_by_step()

    def _place_by_step(self) -> Place:
        """A replacement has read no checkpoint, so the Trainer's own figures would say 0."""
        trainer, per_epoch = self._trainer, self._loop["num_update_steps_per_epoch"]
        epoch, steps = divmod(trainer.state.global_step, per_epoch)
        batch = (
            0 if trainer.args.ignore_data_skip else steps * trainer.args.gradient_accumulation_steps
        )
        return Place(Stage.STEP, epoch, batch)

    def _undealt_in(self, checkpoint: str | None) -> int:
        if not (checkpoint and self.is_stream):
            return -1
        if (file := Path(checkpoint, PLACE_FILE)).exists():
            return int(json.loads(file.read_text())["undealt"])
        # The plain Trainer deals a stream out too, and only it has a file for each rank.
        is_plain, place = Path(checkpoint, "rng_state_1.pth").exists(), self._place_by_step()
        return place.epoch if place.batch and not is_plain else -1

    def has_hooks(self) -> bool:
        owners = self._trainer, *self._trainer.callback_handler.callbacks
        return not all(type(it).__module__.startswith(("transformers.", __name__)) for it in owners)

    def log_late(self, record: Any) -> None:
        trainer, logs = self._trainer, dict(record)
        with patched(trainer.state, global_step=logs.pop("step"), epoch=logs.get("epoch")):
            trainer.callback_handler.on_log(trainer.args, trainer.state, trainer.control, logs)

    def _restore(self, saved: Any) -> None:
        trainer, (*fields, attributes) = self._trainer, saved
        for owner, values in zip((trainer.state, trainer.control, trainer), fields, strict=True):
            # Earlier releases have stored some of these.
            owner.__dict__.update(
                {name: it for name, it in values.items() if name not in _OF_THE_PROCESS}
            )
        for key, callback in self._stateful():
            for name, value in attributes.get(key, {}).items():
                setattr(callback, name, value)

    def _stateful(self) -> Iterator[tuple[str, Any]]:
        """Not by their place in the list, which a checkpoint changes."""
        seen = Counter[str]()
        for callback in self._trainer.callback_handler.callbacks:
            if isinstance(callback, ExportableState):
                seen[name := type(callback).__name__] += 1
                yield f"{name} {seen[name]}", callback

    def _begin_epoch(self, epoch: int) -> None:
        if epoch != self._begun:
            # This may lead back to the last epoch's last step.
            self.driver.seed_epoch(epoch)
            self._begun, it = epoch, self._trainer
            self._start = epoch, it.state.epoch
            it.control = it.callback_handler.on_epoch_begin(it.args, it.state, it.control)

    @functools.cached_property
    def _data_of(self) -> Callable[[int], Epochs]:
        if type(self._loader) is Loader:
            return self._loader.for_training(self.driver.seed, lambda: self._trainer._undealt)
        data = Epochs(self._loader)
        return lambda _: data

    def _batches(self, epoch: int, index: int) -> Iterator[Any]:
        while self._data_of(epoch).has(epoch, index):
            if begins_step := not self.driver.is_in_body:
                self.driver.begin(Place(Stage.STEP, epoch, index))
            batch = self._data_of(epoch).get(epoch, index, begins_step)
            yield self._loader.on_device(batch) if type(self._loader) is Loader else batch
            index += 1


def _start_driftsum_first() -> None:
    """`TrainingArguments` would start another backend, before any `Trainer` exists."""
    if not hasattr(transformers.Trainer, "_run_epoch"):
        raise ConfigError(f"Driftsum needs transformers 5.27, not {transformers.__version__}")
    devices = vars(transformers.TrainingArguments)["_setup_devices"]
    set_up = devices.func

    @functools.wraps(set_up)
    def join_and_set_up(arguments: Any) -> Any:
        join()
        return set_up(arguments)

    devices.func = join_and_set_up


_start_driftsum_first()
