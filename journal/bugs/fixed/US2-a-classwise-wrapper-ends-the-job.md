# A module with a `ClasswiseWrapper` could not train

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** All ranks ended with `KeyError` before the first step.

**Cause.** The wrapper lists its inner metric's states, and has none of them itself.

**Fix.** Only the states that a metric holds are noted and shared. The inner metric is a module of its own.

**Cost.** None.

**Test.** `tests/reproducers/scripts/lightning_classwise_wrapper_ends_the_job.py`.
