# Spares alone never give a silent host up

Status: fixed

**Found by** an independent check of the fixes to formations.

**How it shows.** A job has two shards, two spares, a whole checkpoint and --restart-job. One host loses power, and the other is pre-empted. The spares never give the silent host up, since only ranks list the folder. With --control --give-up-after is spelt out.

**Cause,** from reading: planner.rs:212 needs `files`, which only ranks list. So `has_given_up` is false, and files.rs:57, which starts ranks to look, is never reached.

**Fix.** A spare's launcher looks into `DRIFTSUM_CHECKPOINTS`, and believes only a folder with the job's mark. Its word counts when only spares are left.

**Cost.** One listing for each spare every 5 s. A folder that only `init` names is not seen, and needs `--give-up-after`.

**Test.** `tests/reproducers/histories/spares_never_give_up_beside_a_checkpoint.py`.
