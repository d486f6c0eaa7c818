#!/usr/bin/env python3
"""Lightning's BackboneFinetuning adds a group to the optimizer in epoch 2. The port neither
supports that nor refuses it at the start: the job trains until then, and fails.
"""

from _job import CONTROL, PORT, ROLE, Job, digest, report, verdict

if ROLE:
    import _lightning
    import _toy
    import lightning

    class Counter(lightning.Callback):
        def on_train_epoch_end(self, trainer, module):
            report(epochs=trainer.current_epoch + 1, weights=digest(module.state_dict()))

    lightning.seed_everything(0)
    tuning = lightning.pytorch.callbacks.BackboneFinetuning(9 if CONTROL else 2)
    _toy.lightning_trainer(max_epochs=4, callbacks=[tuning, Counter()]).fit(
        _lightning.Module(), _toy.loader(64, 1)
    )
else:
    job = Job(PORT)
    is_right = job.last("epochs") == 4 and job.last("weights") == job.last("weights", 1)
    verdict(
        not is_right and not (job.was_refused and not job.reports),
        f"exit {job.code} after {job.last('epochs')} epochs, ConfigError: {job.was_refused}, "
        f"equal ranks: {job.last('weights') == job.last('weights', 1)}; due 4 epochs, or a "
        "refusal before the first",
    )
