# Spares alone never give a silent host up

Status: open

**Found by** an independent check of the fixes to formations.

**How it shows.** A job has two shards, two spares, a whole checkpoint and --restart-job. One host loses power, and the other is pre-empted. The spares never give the silent host up, since only ranks list the folder. With --control --give-up-after is spelt out.

**Cause,** from reading: planner.rs:212 needs `files`, which only ranks list. So `has_given_up` is false, and files.rs:57, which starts ranks to look, is never reached.

**Test.** `tests/reproducers/histories/spares_never_give_up_beside_a_checkpoint.py`, expected to fail.
