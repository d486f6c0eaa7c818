# A forked child dies if it touches shared arrays beyond 64 MiB

Status: open

**Found by** an independent check of the fixes to the clients.

**How it shows.** A table of 80 MiB is broadcast into a shared array, and never changes. A `multiprocessing.Pool` sums its rows. Each worker ends by SIGSEGV, and `map` waits for ever. --control: 40 MiB.

**Cause,** from reading: `fork/snapshot.rs:15`, `MOST_COPIED_BYTES`.

**Test.** `tests/reproducers/edges/pool_hangs_on_a_large_shared_array.py`, expected to fail.
