# A metric over 8 MiB, or 256 MiB on all ranks together, lacks a lost rank's part

Status: open. Most of it is fixed.

**Found by** an independent check of what the project admitted.

**How it shows.** The training AUROC keeps lists. After one kill, with `max_missing` at 0, an epoch's figure lacks samples. P3, P200.

**When.** One kill, `max_missing=0`. Training AUROC 0.4655 of 52 samples, for 0.5338 of 64. A warning, exit 0.

**Fix.** Each step shares the items that a metric's lists have gained, and the elements of its large tensors that have changed, so a replacement gets its rank's state back. A tensor is sent whole again once those changes take twice its size. The first fix left out a metric with over 32 KiB besides its lists.
Two more cases gave the same warning and a wrong figure: a metric that `on_train_batch_end` updates, and a kill just before `compute` gathers a metric's lists. The ranks now share after the hooks too, and a loss in those has the step made again.

**Cost.** Every rank keeps all ranks' states until the reset, at up to twice the size that `compute` would gather. A state that changes everywhere, such as a covariance matrix, is gathered whole in each step.

**What is left.** We copied metrics of any size, but every rank then keeps all others' ([HK9](../fixed/HK9-a-window-or-a-dense-metric-slows-every-step.md)). Over the limits a kill gives a warning, and a figure without that rank's part. Copies on one neighbour only would lift the limit for all ranks together. `tests/reproducers/known/huge_metric_lacks_a_lost_ranks_part.py` is expected to fail.

**Test.** `tests/reproducers/known/metric_lacks_a_lost_ranks_part.py`, `large_metric_lacks_a_lost_ranks_part.py`, and `tests/frameworks/test_attributes.py`.
