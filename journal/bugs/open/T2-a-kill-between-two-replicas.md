# A kill between two `Replica`s can lose weights that only the first replica has read

Status: open

**Found by** a review of the fixes to [T2](../fixed/T2-a-later-replica-trains-from-random-weights.md).

**How it shows.** The first replica alone reads weights for a later `Replica`, and is killed before it has spread them. The job trains from the other replicas' weights if:

- the read is under `if not comm.joined_late`;
- it goes into an earlier `Replica`'s tensors through `data`, or after every replica has written to them, as DDP does;
- it goes into those tensors, the model has no new ones, and `max_missing` lets the job go on before the replacement is back.

To be safe, read on every replica.

**Why it stays.** In the first case no process has the weights, and the ranks see just what they see if the script reads `joined_late` for another reason. To end all such jobs would lose what the earlier `Replica`s have trained. In the second, a replacement whose tensors differ from its donor's may as well lack a variable that a loop has set, and its own would then undo the training. In the third, the survivors can't tell this script from one that reads nothing, and to wait would widen [Y10](Y10-a-second-replica-fails-if-replica-0.md).

**Test.** `tests/reproducers/replicas/replacement_skips_a_later_replicas_read.py`, expected to fail.
