#!/usr/bin/env python3
"""A Trainer job of 4 epochs with DRIFTSUM_CHECKPOINTS is pre-empted, and goes on with half of its
ranks. It exits with 0 after half of its epochs, with its learning rate half way down.
"""

from _job import CONTROL, ROLE, Job, verdict

if ROLE:
    import _trainer

    _trainer.train(96, num_train_epochs=4)
else:
    first = Job(FAULT="preempt 0 step 9", DRIFTSUM_CHECKPOINTS="{out}/saved")
    job = Job(after=first, ranks=2 if CONTROL else 1, DRIFTSUM_CHECKPOINTS="{out}/saved")
    verdict(
        job.code != 0 or job.last("epochs") < 3.9,
        f"exit {job.code} after {job.last('epochs')} epochs and {job.last('steps')} steps, at a "
        f"learning rate of {job.last('rate')}; due 4 epochs",
    )
