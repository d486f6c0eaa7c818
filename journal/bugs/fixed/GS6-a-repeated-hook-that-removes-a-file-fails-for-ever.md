# A repeated `on_commit` that removes a file fails for ever

**Found by** an independent check of ordinary scripts.

**How it showed.** Rank 0 removes its oldest file, and another rank is killed at the barrier that follows. In the repeat rank 0 raised `FileNotFoundError`. That counted as a loss in its hook, so the step was repeated until the restarts were used up.

**Cause.** Nothing bounded the repeats, and a hook was taken to bear being run twice.

**Fix.** No `on_commit` runs a third time. In its second run, an error that says that a file is gone or exists ends it with a warning. All ranks then meet. If the others don't come within 10 s, as when they wait for that rank in a call, it fails and is restarted, and the step stands.

**Cost.** That restart, and the rest of that rank's hook. A second kill in the same step's hook is not made up for.

**Test.** Its reproducer, and `test_no_rank_fails_if_all_have_removed_a_file_in_the_first_run` in `tests/replica/test_going_back.py`.
