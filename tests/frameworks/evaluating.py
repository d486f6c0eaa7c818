"""The Hugging Face Trainer evaluates in `on_commit` while a replica is lost. Run it as three ranks.

The weights never change, so every figure that is printed must be the same.
"""

import os
import signal
import sys

import torch
import torch.distributed as dist
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainingArguments

import driftsum.torch

comm = driftsum.torch.init_process_group(replica_size=1, max_missing=1)
torch.manual_seed(0)
model = GPT2LMHeadModel(GPT2Config(vocab_size=64, n_embd=8, n_layer=1, n_head=1))
rows = [{"input_ids": it, "labels": it} for it in torch.randint(64, (12, 8))]
arguments = TrainingArguments(sys.argv[1], use_cpu=True, per_device_eval_batch_size=2, report_to=[])
trainer = Trainer(model, arguments, eval_dataset=rows)


def body(iteration):
    if iteration == 2 and comm.rank == 2:
        os.kill(os.getpid(), signal.SIGKILL)
    words = rows[iteration]["input_ids"][None]
    model.train()(words, labels=words).loss.backward()


def on_commit(commit):
    print(f"\nevaluated {commit.iteration} {trainer.evaluate()['eval_loss']:.6f}\n", flush=True)


replica = driftsum.torch.Replica(model, torch.optim.SGD(model.parameters(), 0), on_commit=on_commit)
replica.run(4, body)
print(f"\ntrained {replica.iteration}\n", flush=True)
dist.destroy_process_group()
