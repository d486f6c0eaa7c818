#!/usr/bin/env python3
"""Under the Trainer, `main_process_first` copies the data to each host. A host is drained.

That is a `dist.barrier()`, at which the spare's second rank must wait for its first one's copy.
With --control the spare has the files already.
"""

import _staging
from _common import IS_RANK
from _hosts import note

if not IS_RANK:
    _staging.check(__file__)
else:
    import torch
    from transformers import TrainingArguments

    from driftsum.torch.hf import Trainer

    class Model(torch.nn.Linear):
        def forward(self, x):
            _staging.pace()
            note(count=trainer.state.global_step)
            return {"loss": super().forward(x).square().mean()}

    torch.manual_seed(0)
    options = {"use_cpu": True, "disable_tqdm": True, "save_strategy": "no"}
    arguments = TrainingArguments("out", num_train_epochs=1000, **options)
    _staging.start_beside_the_copier()
    with arguments.main_process_first():
        if arguments.local_process_index == 0:
            _staging.copy_data()
        rows = [{"x": it} for it in _staging.loader().dataset]
    (trainer := Trainer(Model(1, 1), arguments, train_dataset=rows)).train()
