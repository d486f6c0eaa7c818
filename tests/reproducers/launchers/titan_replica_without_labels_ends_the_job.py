#!/usr/bin/env python3
"""TorchTitan with two replicas. One replica's third batch has no labels, as after a long prompt.

The job must train on, as plain TorchTitan does (--plain). That replica divides by 0, and so would
each replacement. With --control every batch has labels.
"""

import dataclasses
import itertools
import os

import _titan
from _common import IS_CONTROL, IS_RANK, end


def mask_a_batch(_):
    from torchtitan.components.data.collators import IGNORE_INDEX, TextCollator

    collate, numbers = TextCollator.__call__, itertools.count(1)

    def masking(self, rows):
        if next(numbers) == 3 and os.environ["DRIFTSUM_RANK"] == "1" and not IS_CONTROL:
            rows = [dataclasses.replace(it, labels=it.labels * 0 + IGNORE_INDEX) for it in rows]
        return collate(self, rows)

    TextCollator.__call__ = masking


if IS_RANK:
    _titan.train(4, mask_a_batch, last_wait_seconds=0)
code = _titan.launch(__file__, "-n 2").wait(200)
assert code == 0 or "ZeroDivisionError" in str(_titan.errors()), _titan.errors()
end(code == 0, f"the launcher exited with {code}: {[it[:90] for it in _titan.errors()]}")
