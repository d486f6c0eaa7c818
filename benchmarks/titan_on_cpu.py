"""Trains TorchTitan's Llama 3 debug model on CPUs, and prints each step's loss and time.

    driftsum run -n 16 -- python benchmarks/titan_on_cpu.py FOLDER --pp 2 --replicate 2 --tp 2

TorchTitan expects a GPU, and its wheel has no data. So this supplies the device's statistics, an
attention kernel and a text. Nothing that communicates is patched.
"""

import argparse
import json
import os
import random
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import torch
import torch.distributed as dist
from tokenizers import Tokenizer, models, pre_tokenizers
from torch.distributed.fsdp import FSDPModule
from torchtitan.tools import utils

WORDS = [f"w{number}" for number in range(500)]


def stand_in_for_the_gpu() -> None:
    """Must come before the rest of TorchTitan is imported."""
    ignored = ("set_device", "synchronize", "empty_cache", "reset_peak_memory_stats")
    utils.device_type = "cpu"
    utils.get_local_device = lambda: torch.device("cpu")
    utils.device_module = SimpleNamespace(
        **dict.fromkeys(ignored, lambda *_: None),
        current_device=lambda: 0,
        get_device_name=lambda _: "CPU",
        get_device_properties=lambda _: SimpleNamespace(total_memory=1 << 34),
        memory_stats=lambda _: {},
    )
    from torchtitan.models.common.attention import attention

    attention.varlen_attn = attend


def attend(q, k, v, starts, *_, scale=None, enable_gqa=False, **__):
    """Causal attention within each of the documents that lie end to end in the first axis."""
    document = torch.bucketize(torch.arange(len(q)), starts.long(), right=True)
    mask = (document[:, None] == document).tril()
    heads_first = (tensor.transpose(0, 1).float()[None] for tensor in (q, k, v))
    out = torch.nn.functional.scaled_dot_product_attention(
        *heads_first, attn_mask=mask, scale=scale, enable_gqa=enable_gqa
    )
    return out[0].transpose(0, 1)


def write_assets(folder: Path) -> None:
    """A tokenizer and documents in which each word predicts the next, where the recipe looks."""
    tokenizer, data = folder / "tests/assets/tokenizer", folder / "tests/assets/c4_test"
    tokenizer.mkdir(parents=True)
    data.mkdir()
    vocabulary = {word: index for index, word in enumerate(["<s>", "</s>", *WORDS])}
    splitter = Tokenizer(models.WordLevel(vocabulary, unk_token="<s>"))
    splitter.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    splitter.add_special_tokens(["<s>", "</s>"])
    splitter.save(str(tokenizer / "tokenizer.json"))
    names = {"bos_token": "<s>", "eos_token": "</s>"}
    (tokenizer / "tokenizer_config.json").write_text(json.dumps(names))
    starts = random.Random(0).choices(range(len(WORDS) - 100), k=2000)
    lines = (json.dumps({"text": " ".join(WORDS[at : at + 60 + at % 40])}) for at in starts)
    (data / "data.json").write_text("\n".join(lines))


def configure(args: argparse.Namespace):
    from torchtitan.components.checkpointer import CheckpointManager
    from torchtitan.config.parallelism import ParallelismConfig
    from torchtitan_recipes.tests.models.llama3 import llama3_debugmodel

    parallelism = ParallelismConfig(
        pipeline_parallel_degree=args.pp,
        num_pp_microbatches=args.pp,
        data_parallel_replicate_degree=args.replicate,
        tensor_parallel_degree=args.tp,
    )
    config = with_torchft(args) if args.torchft else llama3_debugmodel(128, parallelism=parallelism)
    config.dump_folder = str(args.folder)
    config.model.local_compile_regions = []
    config.debug.seed = 0
    config.debug.enable_structured_logging = False
    config.training.steps = args.steps
    config.training.num_tokens_per_microbatch_per_dp_rank = 256
    config.training.mixed_precision_param = "float32"
    config.training.disable_cuda_graphs = True
    if args.checkpoint_every:
        config.checkpointer = CheckpointManager.Config(
            interval=args.checkpoint_every,
            async_mode="async",
            last_save_model_only=False,
            load_step=args.resume_from,
        )
    return config


def with_torchft(args: argparse.Namespace):
    """Each replica is a job of its own, and torchft averages the gradients of the two."""
    import torchft
    from torchtitan.experiments.torchft.checkpoint import TorchFTCheckpointManager
    from torchtitan.experiments.torchft.config.job_config import FaultTolerance
    from torchtitan_recipes.tests.torchft.llama3 import llama3_torchft_debugmodel

    from driftsum.torch.ft import ProcessGroupDriftsum

    if args.torchft == "driftsum":
        torchft.ProcessGroupGloo = ProcessGroupDriftsum
    config = llama3_torchft_debugmodel(128)
    # It is also what gives torchft the state to heal from.
    config.checkpointer = TorchFTCheckpointManager.Config(enable_ft_dataloader_checkpoints=False)
    config.profiler.enable_profiling = False
    config.comm.train_timeout_seconds = 300
    config.fault_tolerance = FaultTolerance(
        enable=True,
        replica_id=args.replica,
        group_size=2,
        min_replica_size=2,
        process_group_timeout_ms=60_000,
        # Otherwise a thread reads the model for a heal during a forward, and so reshards it.
        use_async_quorum=False,
    )
    return config


def report_steps(trainer, args: argparse.Namespace) -> None:
    log, last = trainer.metrics_processor.log, time.perf_counter()

    def report(step, loss, max_loss, grad_norm, *rest, **options):
        nonlocal last
        log(step, loss, max_loss, grad_norm, *rest, **options)
        seconds, last = time.perf_counter() - last, time.perf_counter()
        facts = {"rank": dist.get_rank(), "backend": dist.get_backend(), "step": step}
        facts |= {"loss": float(loss), "grad_norm": float(grad_norm), "seconds": seconds}
        if args.torchft:
            group = trainer.engine.ft_manager.manager._pg
            facts |= {"replica": args.replica, "across": group.getBackendName()}
        print(f"trained {json.dumps(facts)}", flush=True)
        if step + 1 == args.slow_from:
            print("step 1", flush=True)

    trainer.metrics_processor.log = report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda text: Path(text).absolute(), help="for checkpoints")
    parser.add_argument("--backend", default="driftsum")
    for name in ("--pp", "--replicate", "--tp"):
        parser.add_argument(name, type=int, default=1, help="ranks that are left over shard")
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--checkpoint-every", type=int)
    parser.add_argument("--resume-from", type=int, default=-1)
    parser.add_argument("--slow-from", type=int, help="the step that starts the lab's events")
    parser.add_argument("--torchft", choices=["driftsum", "gloo"], help="across two replicas")
    parser.add_argument("--replica", type=int, default=0, help="which of them this is")
    args = parser.parse_args()

    torch.set_num_threads(1)
    stand_in_for_the_gpu()
    dist.Backend.default_device_backend_map["cpu"] = args.backend
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        os.environ |= {"HF_HOME": scratch, "HF_HUB_OFFLINE": "1"}
        write_assets(Path(scratch))
        trainer = configure(args).build()
        # Gloo lacks PREMUL_SUM, with which TorchTitan has FSDP multiply by 1.
        for part in trainer.engine.model_parts if args.backend == "gloo" else ():
            for module in filter(lambda it: isinstance(it, FSDPModule), part.modules()):
                module.set_force_sum_reduction_for_comms(True)
        report_steps(trainer, args)
        trainer.train()
        trainer.close()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
