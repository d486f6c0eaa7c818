# A paused rank blocks a true `evict`

Status: fixed

**Found by** an independent check of the launcher's fixes.

**How it shows.** Two of four hosts are cut off and die, and the only rank of a third pauses during the stall. After `evict` the job still waits for the dead hosts to stop using its folder.

**Cause,** from reading: a host offers its last listing until a rank answers again, and K16's fix believed a live lease in any listing, however old.

**Fix.** The folder contradicts an eviction only while every listing shows a live rank on a host that has not come. Letting old listings expire was turned down: a lone host would then believe a false `evict` whenever its ranks paused.

**Cost.** One listing that shows no such lease now lets a false `evict` through: say one from a moment at which the evicted hosts were paused, by a rank that has paused since. A true `evict` still waits if all ranks that have listed are paused.

**Test.** `tests/reproducers/histories/paused_ranks_old_listing_blocks_a_true_evict.py`.
