# A job wrote no checkpoints, and said nothing

Status: fixed

**How it showed.** If writing took longer than `patience`, and `max_missing` allowed, the writer was dropped every time, and the job exited 0 with no checkpoint. A killed writer's was skipped too.

**Cause.** The other replicas went on to the next iteration, which the writer then held up. `False` was also what every replica but the writer got.

**Fix.** All ranks wait in `save_checkpoint`, on small calls that a thread answers for each rank that writes. If the writer is lost, the next replica writes. If that is lost too, or the
writing fails, every replica warns.

**Test.** `test_a_checkpoint_is_written_whatever_befalls_its_first_writer` in `tests/checkpoint/test_checkpoints.py`, with a writer that is slow, killed or paused.

**Cost.** [A save under `if rank == 0`](a-save-on-one-rank-stops-the-job.md) now waits 3 s for the others. A writer whose disk hangs holds the job up for `timeout`, and not for
`patience`. So `timeout` must cover a save. If writing itself kills a replica, as for lack of memory, it now kills two. Each save makes two or more small calls.

**Attempts to break it.** An independent check saved inside a body, after `break`, after an exception, after `NoQuorum`, on one rank only, and to a disk that hangs. The wait for that disk ignored `timeout`, and no longer does
(`test_the_wait_for_a_writer_whose_disk_hangs_times_out`). It also found that [a sharded replica couldn't save after a failure](a-sharded-replica-cannot-save-after-a-failure.md), and that
[TorchTitan still skipped a checkpoint](torchtitan-skips-a-killed-writers-checkpoint.md). Both are fixed, and so is [a save on one rank](a-save-on-one-rank-stops-the-job.md).
