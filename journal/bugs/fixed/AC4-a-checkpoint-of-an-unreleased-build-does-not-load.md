# Accelerate's checkpoints from the build a967fb16 did not load

- **Found by** an independent check of GS8's fix, which caused it. No release had it, or wrote that form.
- **Seen.** `load_state` raised `TypeError`, and so did a resume from `DRIFTSUM_CHECKPOINTS`.
- **Cause.** The place's `loops` and `count` had become `calls`, and nothing read the old names.
- **Fix.** They become calls of unknown lengths, which fit any dataset. To drop them would have resumed a later phase in the first.
- **Cost.** None.
- **Test.** `test_a_place_that_has_only_the_calls_counts_is_read` in `tests/frameworks/test_phases.py`.
