"""Lightning takes the backend's name in its strategy."""

import os

import lightning
import torch
from lightning.pytorch.strategies import DDPStrategy
from task import BACKEND, BATCH, RATE, Model, dataset, report


class Module(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.model = Model()

    def training_step(self, batch: dict[str, torch.Tensor]) -> torch.Tensor:
        return self.model(**batch)["loss"]

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.SGD(self.parameters(), lr=RATE)

    def on_train_end(self) -> None:
        report(self.model)


strategy = DDPStrategy(process_group_backend=BACKEND)
devices = int(os.environ["LOCAL_WORLD_SIZE"])
trainer = lightning.Trainer(
    strategy=strategy,
    accelerator="cpu",
    devices=devices,
    num_nodes=int(os.environ["WORLD_SIZE"]) // devices,
    max_epochs=1,
    barebones=True,
)
trainer.fit(Module(), torch.utils.data.DataLoader(dataset(), BATCH))
