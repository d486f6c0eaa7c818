# After a loader's error that the script caught, `Batches` began the stream again

**Found by** an independent check of [US9's fix](US9-several-loaders-repeat-their-first-batch.md), which caused it. No release has it.

**How it showed.** A script that skips a row which can't be decoded trained on the rows before it for ever, with no fault.

**Cause.** The loader was read through a generator, which an exception ends. That passed for the epoch's end.

**Fix.** A small class takes the generator's place.

**Test.** `tests/reproducers/scripts/batches_begin_again_after_a_loaders_error.py`.
