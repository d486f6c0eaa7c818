# A metric lacks a lost rank's part

Status: fixed

**Found by** an independent check of what the project admitted.

**How it shows.** The training AUROC keeps lists. After one kill, with `max_missing` at 0, an epoch's figure lacks samples. P3, P200.

**When.** One kill, `max_missing=0`. Training AUROC 0.4655 of 52 samples, for 0.5338 of 64. A warning, exit 0.

**Fix to try.** Share each step's new list items with one neighbour. Else make the figure void, as `self.log` is.

**Fix.** Each step shares the items that a metric's lists have gained, and the elements of its large tensors that have changed, so a replacement gets its rank's state back. A tensor is sent whole again once those changes take twice its size. The first fix left out a metric with over 32 KiB besides its lists.
Two more cases gave the same warning and a wrong figure: a metric that `on_train_batch_end` updates, and a kill just before `compute` gathers a metric's lists. The ranks now share after the hooks too, and a loss in those has the step made again.

**Cost.** Every rank keeps all ranks' states until the reset, at up to twice the size that `compute` would gather. A state that changes everywhere, such as a covariance matrix, is gathered whole in each step.

**Test.** `tests/reproducers/known/metric_lacks_a_lost_ranks_part.py`, `large_metric_lacks_a_lost_ranks_part.py`, and `tests/frameworks/test_attributes.py`.
