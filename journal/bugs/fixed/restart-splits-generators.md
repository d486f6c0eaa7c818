# After a restart, the ranks of a tensor-parallel group drew different dropout masks, and came to hold different models

Status: fixed

**How it showed.** A script seeded all ranks alike, once, and had dropout. After one kill all 272 replicated weights differed between the two ranks of a group,
by up to 0.05, also in the replica that never failed. It exited with 0, on a GPU and on the CPU. Comparing replicas can't see it: ranks that hold the same shard
still agree.

**Cause.** A replacement's generators start afresh, and no heal set them. The donor's can't simply be copied, since a script may seed each replica apart.

**Fix.** Whenever the replicas are compared, the ranks also exchange digests of their four global generators, and so know which of them draw alike. After a
heal, a rank copies the state of one that it was alike with, so an undisturbed run's numbers go on. If there is none, those that were alike take one new seed.
Ranks of other replicas are never touched. An abort now also puts back the generator of the model's GPU, and not only that of the current one.

**Test.** `test_ranks_that_drew_alike_do_so_after_a_restart` and `test_a_replica_that_was_out_draws_alike_within_itself`, in `tests/test_replica_leftovers.py`.

**Cost.** One more step with each comparison, of 128 bytes for each rank of the job, and a second after a heal. The state that a heal carries has two more
parts. The digests have since come to be [exchanged in every attempt](a-new-seed-is-seen-late.md).

**Attempts to break it.** An independent check killed the first and the last rank in iteration 0, seeded anew every other iteration, seeded pairs alike
only in the first body, and paused a rank until its replica was dropped. Ranks drew alike or apart as they should. [One script broke
it](a-new-seed-is-seen-late.md). With Gloo inside the replicas the code was only read.
