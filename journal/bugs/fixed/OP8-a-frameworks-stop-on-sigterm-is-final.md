# Under the Trainer and Lightning, a stop on SIGTERM is final

**Found by** an independent check of the operator's tools.

**How it showed.** A callback answers SIGTERM with `should_training_stop` or `should_stop`. The requeued job trains nothing, and exits with 0 at step 16 of 30.

**Cause.** The framework had left its loop by the time that the copy from before the stop was made.

**Fix.** While a host is being pre-empted and the script handles a signal, each rank copies its state before each body. If the framework's flag is then set, the job's files hold that copy.

**Test.** `tests/reproducers/checkpoints/trainers_stop_on_sigterm_is_final.py` and `tests/reproducers/checkpoints/lightnings_stop_on_sigterm_is_final.py`.

**Cost.** One more copy of the state in host memory for each step after a notice, and the last step is made again.
