"""Trains a tiny Lightning model on two ranks, once undisturbed and once with rank 1 killed in step
11 of 24.
"""

from _job import CONTROL, Job, cannot_run

BASE = """
import hashlib, lightning, torch, torchmetrics
from driftsum.torch.lightning import Strategy

class Base(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(8, 1)
    def training_step(self, batch, _):
        if RANK == 1 and self.global_step == self.fatal_step: die_once()
        return self.loss(self.layer(batch[0])[:, 0], batch[1])
    fatal_step = 11
    def loss(self, logits, labels):
        return torch.nn.functional.binary_cross_entropy_with_logits(logits, labels)
    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.1)

lightning.seed_everything(0)
inputs = torch.randn(64, 8)
labels = (inputs[:, 0] + torch.randn(64) > 0.8).float()
"""
FIT = """
model = Model()
trainer = lightning.Trainer(strategy=Strategy(), accelerator="cpu", max_epochs=3, logger=False, enable_checkpointing=False,
                            enable_progress_bar=False, enable_model_summary=False, callbacks=globals().get("callbacks"))
trainer.fit(
    model, torch.utils.data.DataLoader(torch.utils.data.TensorDataset(inputs, labels), batch_size=4)
)
say(
    "WEIGHTS",
    hashlib.sha1(model.layer.weight.detach().numpy().tobytes()).hexdigest()[:8],
    f"bias={model.layer.bias.item():.4f}",
)
"""  # noqa: E501


def both(model):
    """The undisturbed job, the other, and the other's exit code."""
    calm, other = (
        Job(BASE + model + FIT).start(),
        Job(BASE + model + FIT).start(*["fault"] * (not CONTROL)),
    )
    if calm.wait(100) != [0] and "ConfigError" in calm.log:
        print("the script is refused before any fault")
        raise SystemExit(0)
    if calm.wait(0) != [0]:
        cannot_run("the undisturbed job failed", calm.log)
    (code,) = other.wait(70)
    if not CONTROL and not other.find("KILLED"):
        cannot_run("no rank was killed", other.log)
    return calm, other, code


def weights(job):
    return sorted(set(job.find("WEIGHTS (.*)")))
