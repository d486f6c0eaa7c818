# The other replicas took a lone save for the one by all that followed it

Status: fixed

**How it showed.** The first replica saved alone to one folder, and then all ranks saved to another, with no iteration between. On the other replicas `save_checkpoint` returned with no warning while the second folder was still empty.
If the writer was then lost, nobody wrote it. This came with [the fix for lone saves](a-save-on-one-rank-stops-the-job.md), and was in no release.

**Cause.** Between two commits, the ranks' saves were paired only by their order.

**Fix.** In the roll call each rank also gives digests of its folder and iteration, and of the lines that it was called from. If both differ between ranks, the others wait for that save to end, and then come again for the writer's next.
They wait only 3 s for that one, and then warn, since a script may name other folders in other branches and have no further save. If only the folders differ, as in a loop over them, nobody can tell whether another save follows.
The others then warn that they can't confirm theirs, and don't take over a later one. Saves in a body have no roll call, and are paired as before.

**Test.** In `tests/checkpoint/test_lone_saves.py`: `test_a_lone_save_is_not_taken_for_the_next_one`, `test_a_save_after_a_lone_one_is_taken_over_from_a_lost_writer` and `test_a_replica_that_names_another_folder_than_the_writer_is_warned`.

**Cost.** One call of the roll call has 40 bytes, and not 1. A script whose replicas name different folders, or spell one differently, now gets that warning. If they also call from different lines, each save takes 3 s longer.

**Attempts to break it.** An independent check made 15 runs of three replicas, with the writer or another rank late: two lone saves and then one by all, a lone save between two by all, one to the same folder, a third replica killed between the two, and a loop over folders.
The last checkpoint was right in each. In the loop the others warned at every save, as described above. [That was fixed later](a-lone-save-from-the-same-line.md), and lines are no longer compared.
