#!/usr/bin/env python3
"""A confusion matrix of 1,100 classes is too large to be shared, and lacks a killed rank's rows."""

from _job import verdict
from _lightning import both

_, other, code = both("""
class Model(Base):
    def __init__(self):
        super().__init__()
        self.matrix = torchmetrics.ConfusionMatrix("multiclass", num_classes=1100)
    def loss(self, logits, labels):
        self.matrix.update(labels.long(), labels.long())
        return super().loss(logits, labels)
    def on_train_epoch_end(self):
        say(f"ROWS {self.matrix.compute().sum()}")
        self.matrix.reset()
""")
rows = set(other.find(r"ROWS (\d+)"))
verdict(code != 0 or rows != {"64"}, f"exit code {code}, with epochs of {rows} rows, for 64")
