"""How long the survivors of a kill stop training, under the Trainer, Accelerate and Lightning.

    python benchmarks/framework_gaps.py [--large --steps 30]

Three ranks train under `driftsum run --restart`, and one is killed in backward. A *gap* is the time
between two of rank 0's optimizer steps, less the median. The default model is a tiny GPT-2 whose
forward pass sleeps, so that its gaps hold no repeated computing and no time for a large state.
"""

import argparse
import itertools
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Any

RANKS, VICTIM, KILLED_IN, TOKENS, SLEEP_S = 3, "1", 6, 32, 0.1


def note(event: str) -> None:
    sys.stdout.write(f"\nrank {os.environ['RANK']} {event} at {time.monotonic()}\n")
    sys.stdout.flush()


def with_trainer(model: Any, optimizer: Any, rows: list[Any]) -> None:
    from transformers import TrainingArguments

    from driftsum.torch.hf import Trainer

    quiet = {"save_strategy": "no", "disable_tqdm": True, "dataloader_pin_memory": False}
    arguments = TrainingArguments(
        "out", per_device_train_batch_size=1, num_train_epochs=1, use_cpu=True, **quiet
    )
    Trainer(model, arguments, train_dataset=rows, optimizers=(optimizer, None)).train()


def with_accelerate(model: Any, optimizer: Any, rows: list[Any]) -> None:
    from torch.utils.data import DataLoader

    from driftsum.torch.accelerate import Accelerator

    accelerator = Accelerator(cpu=True)
    model, optimizer, loader = accelerator.prepare(model, optimizer, DataLoader(rows))
    for _ in accelerator.epochs(1, loader):
        for batch in loader:
            accelerator.backward(model(**batch).loss)
            optimizer.step()
            optimizer.zero_grad()


def with_lightning(model: Any, optimizer: Any, rows: list[Any]) -> None:
    import lightning
    from torch.utils.data import DataLoader

    from driftsum.torch.lightning import Strategy

    class Module(lightning.LightningModule):
        def training_step(self, batch: Any) -> Any:
            return model(**batch).loss

        def configure_optimizers(self) -> Any:
            return optimizer

    (module := Module()).add_module("model", model)
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(strategy=Strategy(), accelerator="cpu", max_epochs=1, **quiet)
    trainer.fit(module, DataLoader(rows))


FRAMEWORKS = {"trainer": with_trainer, "accelerate": with_accelerate, "lightning": with_lightning}


def train(framework: str, is_large: bool, steps: int) -> None:
    note("started")
    import torch
    from transformers import GPT2Config, GPT2LMHeadModel

    torch.manual_seed(0)
    if is_large:
        model = GPT2LMHeadModel(GPT2Config(n_layer=6))
    else:
        model = GPT2LMHeadModel(GPT2Config(vocab_size=100, n_embd=64, n_layer=2, n_head=2))
        model.register_forward_pre_hook(lambda *_: time.sleep(SLEEP_S))
    optimizer = torch.optim.AdamW(model.parameters(), 1e-5, fused=True)
    optimizer.register_step_post_hook(lambda *_: note("stepped"))
    passes = itertools.count(1)

    def die_in_time(_: object) -> None:
        if next(passes) == KILLED_IN:
            note("died")
            os.kill(os.getpid(), signal.SIGKILL)

    if (os.environ["RANK"], os.environ.get("DRIFTSUM_RESTARTS", "0")) == (VICTIM, "0"):
        next(model.parameters()).register_hook(die_in_time)
    rows = [{"input_ids": it, "labels": it} for it in torch.randint(100, (RANKS * steps, TOKENS))]
    note("built")
    FRAMEWORKS[framework](model, optimizer, rows)


def measure(framework: str, max_missing: int) -> str:
    command = [
        "driftsum",
        "run",
        f"-n{RANKS}",
        "--restart",
        "--max-restarts=1",
        "--",
        sys.executable,
    ]
    command += [os.path.abspath(__file__), *sys.argv[1:], f"--rank-of={framework}"]
    env = os.environ | {"DRIFTSUM_MAX_MISSING": str(max_missing)}
    with tempfile.TemporaryDirectory() as folder:
        job = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)
    if job.returncode:
        sys.exit(job.stdout + job.stderr)

    def times(event: str) -> list[float]:
        return [float(it) for it in re.findall(rf"rank {event} at ([\d.]+)", job.stdout)]

    spans = list(itertools.pairwise(times("0 stepped")))
    usual = statistics.median(end - start for start, end in spans)
    died, started, built = (times(f"{VICTIM} {it}")[-1] for it in ("died", "started", "built"))
    at_kill = next(end - start for start, end in spans if end > died)
    # The replacement takes part in every step from its first.
    if not (steps_since := sum(it > died for it in times(f"{VICTIM} stepped"))):
        sys.exit("the training ended before the replacement was back. Raise --steps")
    start, end = spans[-steps_since]
    figures = usual, at_kill - usual, end - start - usual, started - died, built - started
    return " ".join(f"{it:9.2f}" for it in figures)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--large", action="store_true", help="distilgpt2's shape: 1 GB of state")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--rank-of", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.rank_of:
        return train(options.rank_of, options.large, options.steps)
    print("seconds    max_missing      step  kill gap  heal gap   restart   imports")
    for framework, max_missing in itertools.product(FRAMEWORKS, (1, 0)):
        print(f"{framework:10} {max_missing:11} {measure(framework, max_missing)}", flush=True)


if __name__ == "__main__":
    main()
