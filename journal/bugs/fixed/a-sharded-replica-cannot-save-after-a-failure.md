# A sharded replica wrote no checkpoint after `break`, an exception or `NoQuorum`

Status: fixed

**How it showed.** `save_checkpoint` returned false at once, on ranks that held the whole state. The documents promise a checkpoint after `NoQuorum`, when it may be the last chance to keep the work.

**Cause.** The ranks of a replica plan a checkpoint through calls, and every call fails after an abort, even within a replica.

**Fix.** They then pass those four messages as files in the save's subfolder: `python/driftsum/torch/_checkpoint_meeting.py`. With Gloo or NCCL inside a replica, they use Gloo as before.

**Test.** `test_a_sharded_replica_saves_after_its_loop_was_cut_short` and `test_a_full_disk_is_reported_and_leaves_the_last_checkpoint` in `tests/checkpoint/test_checkpoints.py`.

**Cost.** A rank that saves then, while another of its replica is dead or doesn't save, waits a minute before it returns false. Such a save unpickles files in the folder, as loading does. It has run on a local disk only.

**Attempts to break it.** Read only: a second reader traced a killed job's leftovers, a ticket that goes just after the last answer, a rank that is one update behind and one that never comes, and found no wrong checkpoint.
If a rank fails other than by `OSError` while it writes, the rest of its replica waits for `timeout`.
