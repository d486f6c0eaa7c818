# A corrupt replica's automatic checkpoint replaced the healthy majority

**Found by** an independent check of backup and restore.

**How it showed.** A bit flipped in the first of three replicas, and the job was pre-empted. All resumed with that replica's weights.

**Cause.** One holder wrote each shard, and nothing compared it with the others.

**Fix.** At a pre-emption or a stall no collective can run, but every holder saves. So each leaves its digest in the folder, a holder of the majority replaces an outvoted file, and a reader sets one aside. After a regular save, the next attempt compares that very state, and an outvoted writer withdraws its file. To wait for peers before writing was rejected, since there may be none.

**Test.** The reproducer, tests/checkpoint/test_outvoted_saves.py, and `the_majoritys_copy_is_saved_in_whatever_order_the_replicas_come`.

**Cost.** With three or more replicas, each save costs its writer one digest, and the job one comparison. Two replicas, and programs without `Replica`, are not covered.
