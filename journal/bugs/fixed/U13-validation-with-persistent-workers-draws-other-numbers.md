# Validation with persistent workers draws other numbers after a kill

Status: fixed

**Found by** an independent check of generated scripts.

**How it shows.** A validation draws noise, as a diffusion model's does, and its loader has persistent workers. After a kill in training, the next validation's loss differs, since a new loader draws a seed.

**Cause,** from reading: the body is seeded once (`lightning/_fit.py`, `_begin_validation`), and only a loader's first `iter()` then draws a base seed from that generator. Fix: seed after `iter()`, or by batch. Inferred: `Replica.record` too.

**Fix.** Each evaluation starts its workers anew, as a stream's epoch does.

**Cost, and what is left.** An evaluation's workers are no longer persistent. `Replica.record` is unchanged.

**Test.** `tests/reproducers/scripts/lightning_validation_with_persistent_workers_draws_otherwise.py`.
