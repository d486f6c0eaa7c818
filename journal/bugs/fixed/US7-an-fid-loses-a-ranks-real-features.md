# An FID that keeps its real features lost a rank's for good

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** After a kill it was 2.76 for 2.53, in every later epoch.

**Cause.** A metric with no updates since its reset passed for empty. This one's `reset` keeps some states.

**Fix.** A metric that has a `reset` of its own is shared whenever its states are not the first ones. [K10](../open/K10-a-metric-lacks-a-lost-ranks-part.md)'s limits apply, and 2,048 features exceed them.

**Cost.** Such a metric's states are compared with the first ones twice in each step, while it has no updates.

**Test.** `tests/reproducers/scripts/lightning_fid_loses_a_ranks_real_features.py`.
