#!/usr/bin/env python3
"""A Lightning module answers SIGTERM with `trainer.should_stop`. The job is pre-empted at step 14
of 30, and requeued.
"""

from _stopping import check

check("""
import lightning
from driftsum.torch.lightning import Strategy

class Module(Model, lightning.LightningModule):
    def training_step(self, batch):
        return self(**batch)["loss"]
    def on_train_batch_end(self, *_):
        self.trainer.should_stop = must_stop(self.global_step)
    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.01)

trainer = lightning.Trainer(
    strategy=Strategy(), accelerator="cpu", devices=2, max_epochs=3, barebones=True
)
trainer.fit(Module(), torch.utils.data.DataLoader(data, 4))
print(f"the training is over at {trainer.global_step}")
""")
