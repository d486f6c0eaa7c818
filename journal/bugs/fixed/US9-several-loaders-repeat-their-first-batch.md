# Lightning with several training loaders trained on each epoch's first batch alone

**Found by** an independent check of the adapters (US9). d2df974d has it too.

**How it showed.** With `fit(module, {"a": a, "b": b})` every step of an epoch got the same batch, with no fault and no error.

**Cause.** We took one batch at a time with `islice`, which calls `iter()`. Lightning's `CombinedLoader` is its own iterator, and `iter()` starts it again.

**Fix.** Each pass over a script's loader or sampler that is read in pieces begins with `opened`, in `_replica/reading.py`. The same mistake was in `Batches` ([US10](US10-a-sampler-that-is-its-own-iterator.md)), in the two readers of streams, and in TorchTitan's loader. The last three were mended by reading, with no test of their own.
A rank that came back in the first epoch also took a `CombinedLoader` for a spent iterator, and ended with `ConfigError`. That check now asks its parts.

**Cost.** None to speak of.

**Tests.** `lightning_two_loaders_repeat_their_first_batch.py` and `lightning_combined_loaders_differ_after_a_kill.py` in `tests/reproducers/scripts`, and `tests/frameworks/test_combined_loaders.py`.
