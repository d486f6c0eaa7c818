# With a large state, a loop whose count depends on `state` takes no replacement

**Found by** an independent check of ordinary scripts.

**How it showed.** An epoch's number in `state` gives each loop's count. With over 128 MiB of state, a replacement counted on from the job's present number, and got `ConfigError` at every start.

**Cause.** A loop's final state was dropped as a whole.

**Fix.** Each part of `state` of up to 4 KiB is kept for every loop (`_replica/finals.py`).

**Cost.** Those bytes, in each heal and automatic checkpoint.

**Test.** Its reproducer.
