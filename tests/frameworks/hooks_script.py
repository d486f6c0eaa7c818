"""Scripts for test_hooks.py, whose hooks follow the optimizer's step."""

import contextlib

import lightning_script
import torch
import torch.distributed as dist
import trainer_script
from accelerate_script import PAIRS
from adapters import hash_of, point
from torch import nn
from torch.utils.data import DataLoader
from torchmetrics import MeanMetric
from transformers.trainer_callback import ExportableState, TrainerCallback

import driftsum
from driftsum.torch.accelerate import Accelerator


def all_reduce(_, own):
    dist.all_reduce(own, dist.ReduceOp.AVG)
    return own


def broadcast(_, own):
    dist.broadcast(own, 1)
    return own


# Each gets Lightning's module or the accelerator, and this rank's figure.
CALLS = {
    "dist.all_reduce": all_reduce,
    "dist.broadcast": broadcast,
    "self.all_gather": lambda module, own: module.all_gather(own).mean(),
    "strategy.reduce": lambda module, own: module.trainer.strategy.reduce(own),
    "strategy.broadcast": lambda module, own: module.trainer.strategy.broadcast(own, 1),
    "a survivor's broadcast": lambda module, own: module.trainer.strategy.broadcast(own, 2),
    "a decision": lambda module, own: module.trainer.strategy.reduce_boolean_decision(own != 1),
    "a metric": lambda _, own: MeanMetric(dist_sync_on_step=True)(own),
    "a mean in an evaluation": lambda it, own: it.evaluate(lambda: it.reduce(own, "mean")),
    "accelerator.gather": lambda accelerator, own: accelerator.gather(own).mean(),
    "accelerator.reduce": lambda accelerator, own: accelerator.reduce(own, "mean"),
}


def under_trainer(hook):
    class Hook(TrainerCallback):
        def on_step_end(self, args, state, control, model, **_):
            hook(None, model, state.global_step)

    options = {"max_steps": 4, "eval_strategy": "no", "save_strategy": "no"}
    return trainer_script.train(callbacks=[Hook()], **options)["weights"]


def under_lightning(hook):
    lightning_script.Model.on_train_batch_end = lambda it, *_: hook(it, it, it.global_step)
    return lightning_script.train(accumulate_grad_batches=1, max_epochs=1)["weights"]


def under_accelerate(hook):
    accelerator = Accelerator(cpu=True)
    torch.manual_seed(0)
    optimizer = torch.optim.SGD((model := nn.Linear(8, 1)).parameters(), 0.1)
    model, optimizer, loader = accelerator.prepare(model, optimizer, DataLoader(PAIRS[:30], 2))
    if hook.is_early:
        hook(accelerator, model, 0)
    for _ in accelerator.epochs(1, loader):
        for inputs, labels in loader:
            accelerator.backward(nn.functional.mse_loss(model(inputs), labels))
            point(f"gradients {accelerator.global_step}")
            optimizer.step()
            optimizer.zero_grad()
            if accelerator.sync_gradients:
                hook(accelerator, model, accelerator.global_step)
    return hash_of(model)


class Counts(TrainerCallback, ExportableState):
    """Counts training steps twice, and exports one count."""

    last = None

    def __init__(self):
        self.exported = self.plain = 0

    def on_step_end(self, *_, **__):
        self.exported += 1
        self.plain += 1
        Counts.last = self.exported, self.plain

    def state(self):
        return {"args": {}, "attributes": {"exported": self.exported}}


def train(framework=None, call=None, only_logs=False, is_early=False, **options):
    """Without a `framework`, it gives the `Counts` of a Trainer with these `options`."""

    @torch.no_grad()
    def hook(owner, model, step):
        point(f"hook {step}")
        with contextlib.suppress(driftsum.Error) if only_logs else contextlib.nullcontext():
            figure = CALLS[call](owner, torch.tensor(dist.get_rank() ** 2.0))
        if not only_logs:
            next(model.parameters()).mul_(1 - figure / 100)

    hook.is_early = is_early
    if framework:
        return globals()[f"under_{framework}"](hook)
    options |= {"restore_callback_states_from_checkpoint": True, "eval_strategy": "no"}
    trainer_script.train(callbacks=[Counts()], max_steps=5, **options)
    return Counts.last
