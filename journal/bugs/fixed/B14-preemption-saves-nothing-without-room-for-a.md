# Pre-emption saves nothing without room for a copy

**Found by** an independent check of the core and memory limits.

**How it shows.** Ranks with a state of 128 MiB have 100 MiB to spare, and the job is pre-empted. It is paused, so they could write from the program's own arrays. But a save always takes a copy first, so nothing is saved. In the control they have 1 GiB to spare.

**Cause,** from reading: `Session::save` (`crates/driftsum/src/session/saving.rs`) always takes a `Snapshot` (`checkpoints/snapshot.rs:73`).

**Fix.** With no room for a copy, a rank that is pre-empted or has timed out writes from the program's parts, on the program's thread.

**Test.** `tests/reproducers/core/preemption_without_room_for_a_copy_saves_nothing.py`.

**Cost.** Ctrl-C can't interrupt that write. A periodic save still needs the room, since a rank that stood still for it would be dropped.
