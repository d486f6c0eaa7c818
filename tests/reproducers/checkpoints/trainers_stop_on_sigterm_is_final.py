#!/usr/bin/env python3
"""A callback of the Trainer answers SIGTERM with `should_training_stop`. The job is pre-empted at
step 14 of 30, and requeued.
"""

from _stopping import check

check("""
from driftsum.torch.hf import Trainer
import transformers

class Stopper(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        control.should_training_stop |= must_stop(state.global_step)

arguments = transformers.TrainingArguments(
    "out", use_cpu=True, num_train_epochs=3, per_device_train_batch_size=4, save_strategy="no",
    report_to=[], disable_tqdm=True,
)
trainer = Trainer(Model(), arguments, train_dataset=data, callbacks=[Stopper()])
trainer.train()
print(f"the training is over at {trainer.state.global_step}")
""")
