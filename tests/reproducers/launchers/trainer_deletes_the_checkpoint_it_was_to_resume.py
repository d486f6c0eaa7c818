#!/usr/bin/env python3
"""A Trainer with DRIFTSUM_CHECKPOINTS is pre-empted near step 3, and later killed at step 42.

It is then told to resume from its checkpoint-40. It takes the older automatic checkpoint instead,
and deletes checkpoint-40 at its next save. With --control the automatic one is gone.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from _common import IS_CONTROL, IS_RANK, end
from _hosts import Hosts, note

if IS_RANK:
    import torch
    from transformers import TrainerCallback, TrainingArguments

    from driftsum.torch.hf import Trainer

    class Model(torch.nn.Linear):
        def forward(self, x):
            return {"loss": super().forward(x).square().mean()}

    class Pace(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            note(count=state.global_step)
            time.sleep(1 if state.global_step >= int(Path("goal").read_text()) else 0)

    options = {"use_cpu": True, "report_to": [], "disable_tqdm": True}
    arguments = TrainingArguments(
        "output", max_steps=99, save_steps=20, save_total_limit=1, **options
    )
    rows = [{"x": torch.ones(1)}] * 64
    trainer = Trainer(Model(1, 1), arguments, train_dataset=rows, callbacks=[Pace()])
    trainer.train(resume_from_checkpoint=any(Path().glob("output/checkpoint-*")))
    sys.exit()


def train_to(goal):
    """Gives the launch's first step."""
    Path("goal").write_text(str(goal))
    job.settings["job"], before = f"to {goal}", len(job.notes("count"))
    job.launch(0)
    assert job.trains(120, goal), "the job did not train"
    return job.notes("count")[before]["count"]


with Hosts(1, "--restart", [__file__], checkpoints="checkpoints") as job:
    train_to(3)
    job.launchers[0].terminate()
    assert job.wait(60) == [143]
    train_to(42)
    job.power_off(0)
    assert Path("output/checkpoint-40").exists()
    if IS_CONTROL:
        shutil.rmtree("checkpoints")
    first, left = train_to(22), os.listdir("output")
end("checkpoint-40" in left, f"the job went on at step {first}, and its folder has {left}")
