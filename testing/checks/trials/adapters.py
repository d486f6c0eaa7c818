"""Lightning, Accelerate or the Trainer under faults, against an undisturbed run.

    python -m testing.checks.trials.adapters FOLDER SEED

The seed's remainder by 3 picks the framework. The script has dropout, shuffling, accumulation and a
scheduler. After every step, each rank must have the bits that the undisturbed run had.
"""

from __future__ import annotations

import hashlib
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import torch
from torch import nn
from torch.utils.data import DataLoader

from testing.checks.faults.cluster import send
from testing.checks.trials import stories, trial

WORLD, BATCH, ACCUMULATION, EPOCHS, STEPS = 3, 2, 2, 20, 80
ROWS = torch.randn(42, 8, generator=torch.Generator().manual_seed(0))  # 7 batches a rank: 4 steps.
DATA = [{"row": row} for row in ROWS]


def draw(seed: int) -> dict:
    layout = [[host] for host in range(WORLD)]
    return {"layout": layout, "rails": 1, "max_missing": 0, "transactional": False}


class Net(nn.Sequential):
    def __init__(self) -> None:
        super().__init__(nn.Linear(8, 64), nn.Dropout(0.2), nn.Tanh(), nn.Linear(64, 1))

    def forward(self, row: torch.Tensor) -> dict[str, torch.Tensor]:
        return {"loss": (super().forward(row) - row[:, :1] * row[:, 1:2]).square().mean()}


def optimizers(net: nn.Module) -> tuple:
    optimizer = torch.optim.AdamW(net.parameters(), 0.01)
    return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def with_lightning(net: Net, stepped: Callable[[int], None], folder: str) -> None:
    import lightning

    from driftsum.torch.lightning import Strategy

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return net(**batch)

        def configure_optimizers(self):
            return tuple([it] for it in optimizers(net))

        def on_train_batch_end(self, *_):
            stepped(self.global_step)

    module = Module()
    module.add_module("net", net)
    lightning.Trainer(
        strategy=Strategy(),
        accelerator="cpu",
        max_epochs=EPOCHS,
        accumulate_grad_batches=ACCUMULATION,
        default_root_dir=folder,
        enable_progress_bar=False,
    ).fit(module, DataLoader(DATA, BATCH, shuffle=True))


def with_accelerate(net: Net, stepped: Callable[[int], None], folder: str) -> None:
    from driftsum.torch.accelerate import Accelerator

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=ACCUMULATION)
    loader = DataLoader(DATA, BATCH, shuffle=True)
    model, optimizer, scheduler, loader = accelerator.prepare(net, *optimizers(net), loader)
    for _ in accelerator.epochs(EPOCHS, loader):
        for batch in loader:
            with accelerator.accumulate(model):
                accelerator.backward(model(**batch)["loss"])
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            stepped(accelerator.global_step)


def with_trainer(net: Net, stepped: Callable[[int], None], folder: str) -> None:
    import transformers

    from driftsum.torch.hf import Trainer

    class Recorder(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            stepped(state.global_step)

        on_substep_end = on_step_end

    arguments = transformers.TrainingArguments(
        folder,
        use_cpu=True,
        num_train_epochs=EPOCHS,
        per_device_train_batch_size=BATCH,
        gradient_accumulation_steps=ACCUMULATION,
        save_steps=7,
        disable_tqdm=True,
    )
    Trainer(net, arguments, train_dataset=DATA, callbacks=[Recorder()]).train()


def be_launched(folder: str) -> None:
    note = stories.launched_note(folder)
    torch.manual_seed(int(os.environ["RANK"]))
    net = Net()

    def stepped(step: int) -> None:
        weights = nn.utils.parameters_to_vector(net.parameters()).detach().numpy()
        note("step", step=step, weights=hashlib.sha256(weights).hexdigest()[:16], pid=os.getpid())
        time.sleep(0.06)

    train = [with_lightning, with_accelerate, with_trainer][int(os.environ["SEED"]) % 3]
    train(net, stepped, f"{folder}/output-{os.environ['STORY']}")


class Adapters(stories.Stories):
    def plan(self) -> list[tuple]:
        faults = ["kill_rank", "kill_rank", "kill_agent", "pause_host", "cut", "pre-emption"]
        return [(self.train, []), (self.train, self.rng.sample(faults, len(faults)))]

    def launch_job(self) -> None:
        command = [stories.DRIFTSUM, "run", "-n1", "--hostfile", self.hostfile(WORLD), "--restart"]
        self.launchers = [self.launch(host, [*command, "--"]) for host in range(WORLD)]

    def train(self, faults: list[str]) -> None:
        del self.env["DRIFTSUM_PATIENCE"]
        self.env |= {"HOME": str(self.folder), "TMPDIR": str(self.folder)}
        self.env |= {"SEED": str(self.job["seed"]), "DRIFTSUM_JOB": f"job {self.number}"}
        self.env["DRIFTSUM_CHECKPOINTS"] = str(self.folder / f"checkpoints-{self.number}")
        self.launch_job()
        for kind in faults:
            host = self.rng.randrange(WORLD)
            count = len(self.notes("step", rank=host)) + self.rng.randint(3, 12)
            pid = self.await_notes("step", count, rank=host)[-1]["pid"]
            self.harm(kind, [host])
            self.strike(kind, host, pid)
        self.saw("codes", stories.exit_codes(self.launchers))
        self.saw("finished", sorted({it["rank"] for it in self.notes("step", step=STEPS)}))

    def strike(self, kind: str, host: int, pid: int) -> None:
        machine = self.machines[host]
        if kind == "kill_rank":
            send([pid], SIGKILL)
        elif kind == "kill_agent":
            commands = {it: Path(f"/proc/{it}/cmdline").read_text() for it in machine.processes()}
            send([it for it, command in commands.items() if "\0agent\0" in command], SIGKILL)
        elif kind == "pause_host":
            send(pids := machine.processes(), SIGSTOP)
            time.sleep(self.duration())
            send(pids, SIGCONT)
        elif kind == "cut":
            self.play([self.isolate(host)], [0])
        else:
            for launcher in self.launchers:
                launcher.terminate()
            self.saw("codes after a notice", stories.exit_codes(self.launchers))
            self.launch_job()


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from stories.violations(EXPECTED, job, events, counts)
    steps = [it for it in events if it["event"] == "step" and it["step"]]
    due = {it["step"]: it["weights"] for it in steps if it["number"] == 0}
    if len(set(due.values())) != STEPS:
        yield f"the undisturbed run had {len(set(due.values()))} different weights"
    yield from (f"other weights: {it}" for it in steps if it["weights"] != due.get(it["step"]))


JOB = Adapters
EXPECTED = {
    "codes": lambda codes: codes == [0] * WORLD,
    "codes after a notice": lambda codes: codes == [143] * WORLD,
    "finished": lambda ranks: len(ranks) == WORLD,
}
FORGERIES = [("step", "step", lambda step: step + 1), ("codes", "value", lambda it: [1, *it[1:]])]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.adapters"))
