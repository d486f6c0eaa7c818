# SIGTERM during the final save has a finished job trained again

**Found by** an independent check of the operator's tools.

**How it showed.** All ranks finish while their launcher holds the signal. It exits with 143, nothing is saved, and the requeued job trains again.

**Cause.** The launcher's exit code asks for another launch, but `Replica` saved only as it entered an iteration.

**Fix.** In a job that saves itself, a closing rank tells its launcher if it surely has had no SIGTERM: one of our handlers would have seen it. If all say so, and exit while the signal is held, the exit code is as without one. The launcher alone can't tell, since a scheduler may have signalled the ranks. A last save would lack the shards of hosts that have finished.

**Test.** `tests/reproducers/checkpoints/notice_in_the_final_save_trains_the_job_again.py`. Also `tests/launcher/test_notice_endings.py`.

**Cost.** Ranks that have all closed get the signal up to 10 s later. If a script installs a handler after its last iteration, the code is still 143.
