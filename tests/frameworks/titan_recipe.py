"""TorchTitan's own `main` with a tiny recipe: `python titan_recipe.py OPTIONS`, which are JSON.

Each rank prints what it has trained on and what it holds, whenever TorchTitan logs a step.
"""

import hashlib
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import torch
from torch.distributed.checkpoint import FileSystemWriter
from torch.distributed.fsdp import FSDPModule

sys.path.append(str(Path(__file__).parents[2] / "benchmarks"))
import titan_on_cpu

titan_on_cpu.stand_in_for_the_gpu()

import torchtitan.train  # noqa: E402
from torchtitan.components.checkpointer import CheckpointManager  # noqa: E402
from torchtitan.components.data.collators import TextCollator  # noqa: E402
from torchtitan.components.loss import IGNORE_INDEX  # noqa: E402
from torchtitan.components.validator import Validator  # noqa: E402
from torchtitan.models.llama3 import flavors  # noqa: E402
from torchtitan.observability.metrics import MetricsProcessor  # noqa: E402
from torchtitan.training_engine import TrainingEngine  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch._state.carried import local  # noqa: E402
from driftsum.torch.titan import with_replicas  # noqa: E402

DEFAULTS = {"pp": 1, "replicate": 1, "tp": 1, "torchft": None, "resume_from": -1}
DEFAULTS |= {"checkpoint_every": 0, "replica_size": None, "victim": None, "seed": 0}
DEFAULTS |= {"tokens": -1, "validate": False}
MICROBATCH = 128
KILLED_IN = 3
STEPS_ALONE = 2

seen = SimpleNamespace(engine=None, data=None, patience=0.25)


def tiny(**options):
    args = SimpleNamespace(**DEFAULTS | options)
    config = titan_on_cpu.configure(args)
    config.model.layers = config.model.layers[:2]
    if options.get("is_narrow"):
        narrow(config)
    config.debug.seed = args.seed
    config.training.num_tokens_per_microbatch_per_dp_rank = MICROBATCH
    config.training.num_tokens_per_train_step = args.tokens
    config.comm.train_timeout_seconds = config.comm.init_timeout_seconds
    if args.validate:
        config.validator = Validator.Config(freq=4, steps=1, dataloader=config.dataloader)
    return config


def narrow(config, dim=4, words=512):
    """Makes the model so small that its checkpoint can be kept with the tests."""
    model, rope = config.model, flavors.ComplexRoPE.Config(dim=dim, max_context_length=MICROBATCH)
    model.dim = model.tok_embeddings.embedding_dim = dim
    model.norm.normalized_shape = model.lm_head.in_features = dim
    model.vocab_size = model.tok_embeddings.num_embeddings = model.lm_head.out_features = words
    config.loss.loss_fn.global_vocab_size = words
    sizes = {"n_layers": 1, "dim": dim, "n_heads": 1, "hidden_dim": dim}
    model.layers = flavors._build_llama3_layers(
        **sizes, rope=rope, attn_backend="varlen", enable_sp=False
    )


def recipe():
    config = tiny(**OPTIONS)
    if not (size := OPTIONS.get("replica_size")):
        return config
    os.environ["DRIFTSUM_REPLICA_STORE"] = f"127.0.0.1:{OPTIONS['ports'][RANK // size]}"
    patience = {"last_save_seconds": 1} if OPTIONS.get("last_writer_dies") else {}
    if OPTIONS.get("writer_dies_in") or OPTIONS.get("writer_dies_behind"):
        patience |= {"last_wait_seconds": 0}
    return with_replicas(config, replica_size=size, **patience)


def after(owner, name):
    """Has the function see each call of a method, once that has returned."""

    def wrap(function):
        method = getattr(owner, name)

        def wrapper(self, *arguments, **keywords):
            result = method(self, *arguments, **keywords)
            function(self, result, *arguments, **keywords)
            return result

        setattr(owner, name, wrapper)

    return wrap


def digest(tensors):
    return hashlib.sha1(b"".join(local(it).numpy().tobytes() for it in tensors)).hexdigest()[:12]


def say(kind, **facts):
    os.write(1, f"\n{kind} {json.dumps({'rank': RANK, **facts})}\n".encode())


@after(FSDPModule, "set_gradient_divide_factor")
def spare_gloo_a_premul_sum(module, *_):
    module.set_force_sum_reduction_for_comms(True)


@after(TextCollator, "__call__")
def give_ranks_unequal_numbers_of_tokens(_, batch, *__):
    batch.labels[: int(batch.labels[0]) % 100] = IGNORE_INDEX
    batch.loss_token_counts.fill_((batch.labels != IGNORE_INDEX).sum())


@after(TrainingEngine, "start_profiler")
def come_back_once_the_others_have_trained_alone(engine, _):
    seen.engine = engine
    if (FOLDER / "killed").exists():
        while not (FOLDER / "alone").exists():
            time.sleep(0.1)
        (FOLDER / f"back {RANK}").touch()


@after(TrainingEngine, "forward_backward")
def note_the_data_or_die(engine, _, microbatch_groups, **__):
    seen.data = digest(batch.labels for group in microbatch_groups for batch in group)
    is_due = OPTIONS.get("victim") == RANK and engine.num_completed_steps + 1 == KILLED_IN
    if is_due and not (FOLDER / "killed").exists():
        (FOLDER / "killed").touch()
        os.kill(os.getpid(), 9)


@after(CheckpointManager, "_purge_stale_checkpoints")
def die_before_the_last_checkpoint(*_, saving_step):
    if OPTIONS.get("last_writer_dies") and (RANK, saving_step) == (0, OPTIONS["steps"]):
        os.kill(os.getpid(), 9)


@after(CheckpointManager, "_purge_stale_checkpoints")
def die_before_a_periodic_checkpoint(*_, saving_step):
    if (RANK, saving_step) == (0, OPTIONS.get("writer_dies_in")):
        os.kill(os.getpid(), 9)


@after(FileSystemWriter, "write_data")
def die_in_the_background(writer, *_, **__):
    """By the time that it has trained again, all others have taken this save to be under way."""
    step = OPTIONS.get("writer_dies_behind")
    if RANK == 0 and f"/step-{step}/" in str(writer.path):
        while seen.engine.num_completed_steps == step:
            time.sleep(0.01)
        os.kill(os.getpid(), 9)


@after(TrainingEngine, "forward_backward")
def wait_for_that_death(engine, *_, **__):
    if RANK == 0 and engine.num_completed_steps - 1 == OPTIONS.get("writer_dies_behind"):
        signal.pause()


@after(TrainingEngine, "start_profiler")
def vote_last(engine, _):
    leave = driftsum.Iteration._exit

    def leave_late(block, *outcome):
        is_due = engine.num_completed_steps == OPTIONS["votes_last_after"]
        if is_due and not (FOLDER / "go on").exists():
            print("has come", flush=True)
            while RANK == 0 and not (FOLDER / "go on").exists():
                time.sleep(0.02)
            print("votes", os.getpid(), flush=True)
        return leave(block, *outcome)

    if OPTIONS.get("votes_last_after"):
        driftsum.Iteration._exit = leave_late


@after(CheckpointManager, "maybe_wait_for_saving")
def pause_as_the_save_begins(*_):
    if RANK == 0 and seen.engine.num_completed_steps == OPTIONS.get("writer_pauses_in"):
        (FOLDER / "paused").write_text(str(os.getpid()))
        os.kill(os.getpid(), signal.SIGSTOP)


@after(FileSystemWriter, "write_data")
def wake_the_paused_writer_during_a_later_save(*_, **__):
    if RANK == 1 and seen.engine.num_completed_steps == OPTIONS.get("writer_wakes_in"):
        os.kill(int((FOLDER / "paused").read_text()), signal.SIGCONT)
        while not (FOLDER / "purged").exists():
            time.sleep(0.1)


@after(CheckpointManager, "_purge_stale_checkpoints")
def finish_purging_on_waking(manager, _, saving_step):
    if (RANK, saving_step) == (0, OPTIONS.get("writer_pauses_in")):
        manager._close()
        (FOLDER / "purged").touch()


@after(FileSystemWriter, "write_data")
def pause_within_the_write(writer, *_, **__):
    if RANK == 0 and f"/step-{OPTIONS.get('outsleeps_the_purge_of')}/" in str(writer.path):
        (FOLDER / "paused").write_text(str(os.getpid()))
        os.kill(os.getpid(), signal.SIGSTOP)
        (FOLDER / "back 0").touch()


@after(TrainingEngine, "start_profiler")
def keep_few_checkpoints(engine, _):
    if OPTIONS.get("outsleeps_the_purge_of"):
        engine.checkpointer.keep_latest_k = 2


@after(CheckpointManager, "_purge_stale_checkpoints")
def wake_the_writer_once_its_folder_is_gone(*_, saving_step):
    step = OPTIONS.get("outsleeps_the_purge_of")
    if RANK == 1 and step and saving_step == step + 2:
        while (FOLDER / f"checkpoint/step-{step}").exists():
            time.sleep(0.1)
        os.kill(int((FOLDER / "paused").read_text()), signal.SIGCONT)


@after(MetricsProcessor, "log")
def report(_, __, step, loss, worst, norm, extra_metrics):
    optim = seen.engine.optim
    moments = [it for it in optim.optimizers.state_dict().values() if torch.is_tensor(it)]
    facts = {"step": step, "figures": [loss, worst, norm], "data": seen.data}
    say("trained", **facts, state=digest([*optim.parameters, *moments]), **extra_metrics)
    is_alone = extra_metrics.get("replicas") == 1
    if is_alone and step >= KILLED_IN + STEPS_ALONE - 1 and not OPTIONS.get("writer_dies_behind"):
        wait_for_the_replacement()


@after(MetricsProcessor, "log_validation")
def report_validation(_, __, loss, step):
    say("validated", step=step, loss=loss)


def wait_for_the_replacement():
    """It is let in between two steps. Ever longer pauses leave it time, on any machine."""
    (FOLDER / "alone").touch()
    while len(list(FOLDER.glob("back *"))) < OPTIONS["replica_size"]:
        time.sleep(0.1)
    seen.patience *= 4
    time.sleep(seen.patience)


if __name__ == "__main__":
    OPTIONS, RANK = json.loads(sys.argv[1]), int(os.environ["RANK"])
    FOLDER = Path(OPTIONS["folder"])
    torch.set_num_threads(1)
    os.chdir(scratch := tempfile.mkdtemp(dir=FOLDER))
    os.environ |= {"HF_HOME": scratch, "HF_HUB_OFFLINE": "1"}
    titan_on_cpu.write_assets(Path(scratch))
    sys.argv[1:] = ["--module", "__main__", "--config", "recipe"]
    torchtitan.train.main()
