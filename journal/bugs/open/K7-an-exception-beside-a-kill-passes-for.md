# An exception beside a kill passes for `break`

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A passing fault of the data's disk kills one rank, and makes the other raise. The replacement takes that for a `break`. P114.

**When.** In a `for` loop one rank is killed and the only survivor raises, as when the data's disk fails for a moment. The replacement takes that for `break`, and saves the final model at 10 of 40. The launcher exits 1, and `--restart-job` doesn't start again.

**Fix to try.** A rank that knows of the end only by hearsay waits until a sure rank reaches a later call or exits 0.

**Test.** `tests/reproducers/known/exception_beside_a_kill_ends_the_training.py`, expected to fail.
