"""Lightning, on ranks that may be lost and replaced::

trainer = lightning.Trainer(strategy=driftsum.torch.lightning.Strategy())
"""

from driftsum.torch.lightning._strategy import Strategy

__all__ = ["Strategy"]
