# Under the Trainer and Lightning, a stop on SIGTERM is final

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** A callback answers SIGTERM with `should_training_stop` or `should_stop`. The requeued job trains nothing, and exits with 0 at step 16 of 30.

**Cause.** The framework had left its loop by the time that the copy from before the stop was made.

**Test.** `tests/reproducers/checkpoints/trainers_stop_on_sigterm_is_final.py` and `tests/reproducers/checkpoints/lightnings_stop_on_sigterm_is_final.py`, expected to fail.
