"""Fine-tunes distilgpt2 on Python's manual with the Hugging Face Trainer, and survives lost ranks.

Only the import of `Trainer` is Driftsum's. docs/start/tutorial-finetune.md runs it under faults.
"""

import argparse
import hashlib
import time
from pydoc_data.topics import topics

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, TrainerCallback, TrainingArguments

from driftsum.torch.hf import Trainer

MODEL, TOKENS = "distilbert/distilgpt2", 32


class Stopwatch(TrainerCallback):
    def on_train_begin(self, args, state, control, **_):
        self.last = time.monotonic()

    def on_step_begin(self, args, state, control, **_):
        if state.is_world_process_zero:
            print(f"step {state.global_step + 1}", flush=True)  # `driftsum lab` times faults by it.

    def on_step_end(self, args, state, control, **_):
        if state.is_world_process_zero:
            print(f"step {state.global_step} took {time.monotonic() - self.last:.2f} s", flush=True)
        self.last = time.monotonic()

    on_evaluate = on_train_begin


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", help="for checkpoints; all hosts must see it")
parser.add_argument("--steps", type=int, default=30)
options = parser.parse_args()

text = "".join(topics.values())[:100_000]
words = torch.tensor(AutoTokenizer.from_pretrained(MODEL)(text, verbose=False).input_ids)
rows = [{"input_ids": it, "labels": it} for it in words.split(TOKENS)[:-1]]
model = AutoModelForCausalLM.from_pretrained(MODEL)
arguments = TrainingArguments(
    options.folder,
    use_cpu=not torch.cuda.is_available(),
    max_steps=options.steps,
    per_device_train_batch_size=2,
    per_device_eval_batch_size=2,
    eval_strategy="steps",
    eval_steps=options.steps,
    eval_on_start=True,
    disable_tqdm=True,
)
trainer = Trainer(model, arguments, None, rows[12:], rows[:12], callbacks=[Stopwatch()])
trainer.train()

digest = hashlib.sha256()
for weight in model.parameters():
    digest.update(weight.detach().cpu().numpy().data)
print(f"rank {arguments.process_index} has the weights {digest.hexdigest()[:12]}")
