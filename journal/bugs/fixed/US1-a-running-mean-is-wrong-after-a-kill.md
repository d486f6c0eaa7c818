# `RunningMean` and `MinMaxMetric` gave other figures after a kill

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** Under Lightning the worst validation loss was 0.979 for 1.050, with no warning.

**Cause.** These wrappers count no updates, so they passed for unused. They also keep their next slot and their extremes outside the declared states.

**Fix.** `lightning/_metrics.py` names those attributes, shares them with the states, and takes such a wrapper to be in use once they have changed. A load resets all metrics before it sets any, since a wrapper resets its inner metric too.

**Cost.** Their states are sent in each step, as any metric's are.

**Test.** `tests/reproducers/scripts/lightning_running_mean_is_wrong_after_a_kill.py`.
