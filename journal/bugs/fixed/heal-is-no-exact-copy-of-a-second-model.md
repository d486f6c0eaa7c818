# A heal left out the modes and unsaved buffers of a module in `state`

Status: fixed

**How it showed.** An independent check put a teacher in `state`, and froze it with `eval()` during the run. A replacement's went on with dropout, and had its own table. No comparison sees either.

**Cause.** [The exact copy](heal-is-no-exact-copy.md) was made only of the model that is trained.

**Fix.** A heal carries each module in `state` in the same way.

**Test.** `test_a_heal_brings_the_modes_and_unsaved_buffers_of_a_module_in_state` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** An independent check replaced a rank of an HSDP job with a sharded teacher in `state`, which was frozen in one run and an average of the weights in another. Both ended with the bits of an undisturbed run.
