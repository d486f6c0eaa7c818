"""Lightning scripts whose state is in plain attributes. An epoch has 5 training steps."""

import contextlib
import pickle

import lightning
import torch
import torchmetrics
from adapters import hash_of, point
from lightning.pytorch.callbacks import EMAWeightAveraging
from lightning_script import PAIRS
from torch import nn
from torch.utils.data import DataLoader
from torchmetrics.utilities import dim_zero_cat

import driftsum
from driftsum.torch.lightning import Strategy


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer, self.criterion = nn.Linear(8, 2), nn.CrossEntropyLoss()

    def training_step(self, batch):
        return self.criterion(self.layer(batch[0]), batch[1])

    def on_before_optimizer_step(self, _):
        point(f"gradients {self.global_step}")

    def validation_step(self, batch):
        point(f"validation {self.global_step}")

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.3)

    def steer(self, figure):
        self.optimizers().param_groups[0]["lr"] *= 1 - float(figure) / 100

    def result(self):
        return None


class Averages(Model):
    """Its hooks keep an average of the weights, which changes places with them for a validation."""

    saves = 0

    def on_fit_start(self):
        self.others = {name: it.detach().clone() for name, it in self.named_parameters()}

    def on_train_batch_start(self, *_):
        for name, it in self.named_parameters():
            self.others[name].lerp_(it.detach(), 0.1)

    def swap(self):
        for name, it in self.named_parameters():
            own = it.data.clone()
            it.data.copy_(self.others[name])
            self.others[name].copy_(own)

    on_validation_start = on_validation_end = swap

    def on_save_checkpoint(self, checkpoint):
        Averages.saves += 1
        checkpoint["others"] = self.others

    def on_load_checkpoint(self, checkpoint):
        self.others = checkpoint["others"]

    def result(self):
        return [it.tolist() for it in self.others.values()]


class Points(Averages):
    """Its parameters point at the average during a validation."""

    def on_validation_start(self):
        self.own = {name: it.data for name, it in self.named_parameters()}
        for name, it in self.named_parameters():
            it.data = self.others[name]

    def on_validation_end(self):
        for name, it in self.named_parameters():
            it.data = self.own[name]


class Stages(Model):
    """A stage has a setting that no heal carries, and a cut of the rate that every heal does."""

    stage = 0

    def __init__(self):
        super().__init__()
        self.batches, self.done = 0, []

    def on_train_batch_start(self, *_):
        self.batches += 1
        if self.batches // 4 != self.stage:
            self.stage = self.batches // 4
            self.criterion.label_smoothing = 0.2 * self.stage
            self.steer(10)
        if self.global_step > 1 and "reduction" not in self.done:
            self.done.append("reduction")
            self.criterion.reduction = "sum"

    def result(self):
        return self.batches, self.criterion.label_smoothing, self.criterion.reduction


class Collects(Model):
    """Each rank's own losses steer, from before and after the optimizer's step."""

    def __init__(self):
        super().__init__()
        self.early, self.late, self.total, self.means = [], [], 0.0, []

    def training_step(self, batch):
        loss = super().training_step(batch)
        self.early.append({"loss": loss.detach(), "labels": batch[1].numpy()})
        return loss

    def on_train_batch_end(self, outputs, *_):
        point(f"batch end {self.global_step}")
        self.late.append(outputs["loss"].item())
        self.total += self.late[-1]

    def on_train_epoch_end(self):
        point(f"epoch end {self.global_step}")
        early = sum(it["loss"] + it["labels"].sum() for it in self.early)
        self.means.append(float(early + sum(self.late) + self.total) / 5)
        self.conclude(self.means[-1])
        self.early.clear()
        self.late, self.total = [], 0.0

    def conclude(self, mean):
        self.log("mean", mean, sync_dist=True)

    def on_train_epoch_start(self):
        point(f"epoch start {self.global_step}")
        if self.means:
            self.steer(self.trainer.callback_metrics["mean"])

    def result(self):
        return self.means


class KeepsToItself(Collects):
    """No call follows its epoch, so a loss there repeats nothing."""

    def conclude(self, mean):
        self.last = mean

    def on_train_epoch_start(self):
        point(f"epoch start {self.global_step}")

    def result(self):
        return self.last


class Hoards(Model):
    """Its list holds objects, which nothing copies."""

    def __init__(self):
        super().__init__()
        self.outputs = []

    def on_train_batch_start(self, *_):
        self.outputs.append(object())

    def on_train_epoch_end(self):
        point(f"epoch end {self.global_step}")
        self.log("batches", float(len(self.outputs)), sync_dist=True)
        self.outputs.clear()

    def on_train_epoch_start(self):
        with contextlib.suppress(driftsum.Incomplete):
            assert self.trainer.callback_metrics.get("batches", 5) == 5


class Measures(Model):
    """A step changes little of one large state, all of another, and a list beside a third."""

    def __init__(self):
        super().__init__()
        self.matrix = torchmetrics.ConfusionMatrix("multiclass", num_classes=100)
        self.errors = torchmetrics.MeanSquaredError(num_outputs=10_000)
        self.both, self.late, self.sums = Both(), torchmetrics.SumMetric(), []

    def training_step(self, batch):
        rows = (batch[0][:, :2].abs() * 20).long()
        self.matrix.update(*rows.T)
        self.errors.update(batch[0].repeat(1, 1250), torch.zeros(2, 10_000))
        self.both.update(rows[0, 0])
        return super().training_step(batch)

    def on_train_batch_end(self, outputs, *_):
        point(f"batch end {self.global_step}")
        self.late.update(outputs["loss"])

    def on_train_epoch_end(self):
        point(f"epoch end {self.global_step}")
        for it in (self.matrix, self.errors, self.both, self.late):
            values = it.compute().flatten().double()
            self.sums.append(float(values @ torch.arange(len(values)).double()))
            it.reset()

    def result(self):
        return self.sums


class Both(torchmetrics.Metric):
    def __init__(self):
        super().__init__()
        self.add_state("counts", torch.zeros(10, 100), "sum")
        self.add_state("more", torch.zeros(100, 100).T, "sum")
        self.add_state("seen", [], "cat")

    def update(self, index):
        self.counts[1, index] += 1
        self.more[2, index] += 1
        self.seen.append(index[None].float())

    def compute(self):
        return torch.cat([self.counts.flatten(), self.more.flatten(), dim_zero_cat(self.seen)])


class Windows(Model):
    """Its lists are another object's tensors, a lone average, and a long sliding window."""

    weight = 1.0

    def __init__(self):
        super().__init__()
        self.sums, self.window = {"a": torch.zeros(2), "b": torch.zeros(2)}, [0.0] * 2000
        self.aliases, self.lone = [], []

    def on_train_epoch_start(self):
        self.lone = self.lone or [torch.zeros(2)]

    def on_train_batch_end(self, *_):
        self.aliases = self.aliases or list(self.sums.values())
        for it in (*self.aliases, *self.lone):
            it.lerp_(self.layer.bias.detach(), 0.1)
        self.window = [*self.window[1:], 1.0]
        if self.global_step % 3 == 0:
            self.weight /= 2
        point(f"batch end {self.global_step}")

    def on_save_checkpoint(self, checkpoint):
        checkpoint["sums"] = [*self.sums.values(), *self.lone]

    def on_load_checkpoint(self, checkpoint):
        for it, saved in zip((*self.sums.values(), *self.lone), checkpoint["sums"], strict=False):
            it.copy_(saved)

    def result(self):
        return self.weight, [it.tolist() for it in (*self.sums.values(), *self.lone)]


class Centres(Model):
    """Lightning averages a buffer that differs by rank."""

    size = 2

    def __init__(self):
        super().__init__()
        self.register_buffer("centre", torch.zeros(self.size))
        self.register_buffer("constant", torch.ones(3))

    def configure_callbacks(self):
        return [EMAWeightAveraging(decay=0.8)]

    def training_step(self, batch):
        outputs = self.layer(batch[0])
        loss = self.criterion(outputs - self.centre[:2], batch[1])
        self.centre[:2].lerp_(outputs.detach().mean(0), 0.1)
        return loss

    def on_train_start(self):
        # A hook of the module's would have each step copied in any case.
        (average,) = (it for it in self.trainer.callbacks if type(it) is EMAWeightAveraging)
        average.should_update = self.should_update

    def should_update(self, step_idx=None, epoch_idx=None):
        point(f"{'epoch' if step_idx is None else 'batch'} end {self.global_step}")
        return True

    def result(self):
        return self.centre[:2].tolist()


class LargeCentres(Centres):
    size = 1 << 21


class Wraps(Model):
    """It has torchmetrics' wrappers, a persistent metric, and a tracker that validations extend."""

    def __init__(self):
        super().__init__()
        self.mean, self.recent = torchmetrics.MeanMetric(), torchmetrics.RunningMean(3)
        self.extremes, self.total = torchmetrics.MinMaxMetric(self.mean), torchmetrics.SumMetric()
        self.tracker = torchmetrics.MetricTracker(torchmetrics.MeanMetric(), maximize=False)
        self.total.persistent(True)
        self.figures = []

    def training_step(self, batch):
        loss = super().training_step(batch)
        for it in (self.extremes, self.total):
            it.update(loss.detach())
        return loss

    def on_train_batch_end(self, outputs, *_):
        point(f"batch end {self.global_step}")
        self.recent.update(outputs["loss"])

    def on_validation_epoch_start(self):
        self.tracker.increment()

    def validation_step(self, batch):
        self.tracker.update(super().training_step(batch))
        super().validation_step(batch)

    def on_train_epoch_end(self):
        point(f"epoch end {self.global_step}")
        figures = self.recent.compute(), self.total.compute(), *self.extremes.compute().values()
        self.figures.append(str([it.tolist() for it in (*figures, self.tracker.compute_all())]))
        self.mean.reset()

    def result(self):
        return self.figures


class Counted(list):
    passes = 0

    def __iter__(self):
        self.passes += 1
        return super().__iter__()


class HasTables(Model):
    """It has a large constant, a metric that is too large to copy, and a long sliding window."""

    saves = 0

    def __init__(self):
        super().__init__()
        self.table, self.window = Counted(range(5000)), [0.0] * 2000
        self.matrix = torchmetrics.ConfusionMatrix("multiclass", num_classes=1100)

    def on_save_checkpoint(self, checkpoint):
        HasTables.saves += 1
        checkpoint["version"] = 1

    def on_load_checkpoint(self, checkpoint):
        pass

    def on_train_batch_start(self, batch, *_):
        self.matrix.update(batch[1], batch[1])
        self.window = [*self.window[1:], 1.0]

    def result(self):
        return self.table.passes, self.bytes

    def on_train_end(self):
        self.bytes = len(pickle.dumps(self.trainer.fit_loop.run.__self__._progress.save_unseen()))


def train(model, counts_saves=False):
    lightning.seed_everything(0)
    options = {"logger": False, "enable_checkpointing": False, "num_sanity_val_steps": 0}
    trainer = lightning.Trainer(strategy=Strategy(), accelerator="cpu", max_epochs=3, **options)
    trainer.fit(module := globals()[model](), DataLoader(PAIRS[:30], 2), DataLoader(PAIRS[30:], 6))
    return module.saves if counts_saves else (hash_of(module), module.result())
