# A replacement set a schedule back to its epoch's start

**Found by** an independent check of the latest fixes. No release has it.

**How it showed.** Under the Trainer, a callback set a temperature from `global_step` at each epoch's start and after each step. A replacement trained step 5 at 2.0, and the job at 1.375. It ended with other weights and exit code 0.

**Cause.** A fix for AG3 gave the replay the counters of the epoch's start, under Lightning too. We had put this case down as that fix's cost, but it was a new wrong answer.

**Fix.** The replay has the current step again. Only the Trainer's `state.epoch` is that of the epoch's start.

**Cost.** [A setting that is made from the step only at an epoch's start](../open/AG3-an-epochs-first-hook-sees-a-later-step.md) is wrong again, as in d2df974d.

**Test.** `tests/reproducers/scripts/replay_sets_a_schedule_back.py`.
