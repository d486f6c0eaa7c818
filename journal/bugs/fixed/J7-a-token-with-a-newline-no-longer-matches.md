# A token with a newline no longer matched

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** A script passed `DRIFTSUM_TOKEN` to `init(token=)`, and `driftsum status` didn't find the job.

**Cause.** O10's fix trimmed variables, but not that argument.

**Fix.** Both go through `variables::meant`.

**Test.** The reproducer, and a unit test in `options.rs`.

**Cost.** A token of only blanks counts as empty, with the same warning.
