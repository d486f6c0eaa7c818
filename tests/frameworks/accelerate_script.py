"""A plain Accelerate loop for test_accelerate.py. An epoch has 5 batches a rank, so 3 steps."""

import os

import accelerate
import torch
from accelerate.utils import ProjectConfiguration, set_seed
from adapters import first_weights, hash_of, point
from torch import nn
from torch.utils.data import DataLoader

from driftsum.torch.accelerate import Accelerator

ROWS = torch.randn(47, 8, generator=torch.Generator().manual_seed(0))
PAIRS = [(it, it[:1] * it[1:2]) for it in ROWS]


class Notes:
    def __init__(self):
        self.batches, self.steps, self.losses = 0, 0, []

    def state_dict(self):
        return vars(self)

    def load_state_dict(self, state):
        vars(self).update(state)


def train(is_plain=False, is_random=True, rate=0.1, habit=None, resume=None, steps=99, **options):
    project = ProjectConfiguration(".", automatic_checkpoint_naming=True, total_limit=4)
    options |= {"cpu": True, "gradient_accumulation_steps": 2, "project_config": project}
    accelerator = Accelerator(**options)
    if is_plain:
        accelerator = accelerate.Accelerator(**options)
    set_seed(0, device_specific=True)
    model = nn.Sequential(nn.Linear(8, 8), nn.Dropout(0.2 * is_random), nn.Tanh(), nn.Linear(8, 1))
    optimizer = torch.optim.SGD(model.parameters(), rate, 0.9)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
    loaders = DataLoader(PAIRS[:30], 2, shuffle=is_random), DataLoader(PAIRS[30:], 2)
    prepared = accelerator.prepare(model, optimizer, scheduler, *loaders)
    model, optimizer, scheduler, loader, held_out = prepared
    accelerator.register_for_checkpointing(notes := Notes())
    if resume:
        accelerator.load_state(resume)

    @torch.no_grad()
    def evaluate():
        errors = []
        for inputs, labels in held_out:
            guesses = accelerator.gather_for_metrics(model.eval()(inputs))
            point(f"between gathers {notes.steps}")
            errors += (guesses - accelerator.gather_for_metrics(labels)).square().tolist()
        if habit == "sums after evaluating":
            accelerator.reduce(torch.ones(1))
        return len(errors), torch.tensor(errors).mean().item()

    is_range = is_plain or habit == "keeps range"
    for _ in range(3) if is_range else accelerator.epochs(3, loader):
        for inputs, labels in loader:
            if notes.steps == steps:
                break
            with accelerator.accumulate(model):
                point(f"batch {notes.batches}")
                accelerator.backward(nn.functional.mse_loss(model.train()(inputs), labels))
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), 0.5)
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
            notes.batches += 1
            if accelerator.sync_gradients:
                notes.steps += 1
                point(f"step {notes.steps}")
                if notes.steps == 4:
                    notes.losses.append(evaluate())
                    if accelerator.is_main_process or habit != "saves alone":
                        accelerator.save_state()
        notes.losses.append(evaluate() if is_plain else accelerator.evaluate(evaluate))
        hook = accelerator.register_save_state_pre_hook(lambda *_: point(f"save {notes.steps}"))
        accelerator.save_state()
        hook.remove()
        if notes.steps == steps:
            break
    if habit == "saves alone":
        if accelerator.is_main_process:
            accelerator.save_model(model, "checkpoints/model")
        torch.distributed.barrier()
    accelerator.wait_for_everyone()
    assert is_plain or accelerator.global_step == notes.steps
    result = {"weights": hash_of(model), "first weights": first_weights(model)}
    return result | vars(notes) | {"checkpoints": sorted(os.listdir("checkpoints"))}
