# SIGTERM that reaches a rank's shell script first saves nothing

**Found by** an independent check of the operator's tools.

**How it showed.** Ranks run under `bash train.sh`, and a scheduler signals the launcher last. The folder stays empty.

**Cause.** The shell dies at once. The launcher reported that as the rank's end, so at the notice its agent knew of nothing to save.

**Fix.** If a rank's script dies of SIGTERM and what it has started lives on, the launcher waits a second for its own signal before it reports that.

**Test.** `tests/reproducers/checkpoints/sweep_that_reaches_a_wrapper_first_saves_nothing.py`.

**Cost.** Such a rank is restarted a second later.
