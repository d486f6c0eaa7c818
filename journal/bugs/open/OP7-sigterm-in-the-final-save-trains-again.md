# SIGTERM during the final save has a finished job trained again

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** All ranks finish while their launcher holds the signal. It exits with 143, nothing is saved, and the requeued job trains again.

**Cause.** The launcher's exit code asks for another launch, but `Replica` saved only as it entered an iteration.

**Test.** `tests/reproducers/checkpoints/notice_in_the_final_save_trains_the_job_again.py`, expected to fail.
