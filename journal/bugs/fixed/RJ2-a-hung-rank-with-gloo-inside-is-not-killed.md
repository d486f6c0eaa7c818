# With another library inside, a hung rank outlasts the hang timeout

**Found by** an independent check of whole jobs.

**How it showed.** A rank hangs at the end of its body, and its mate has voted. It is neither named nor killed until `timeout`. P100.

**Cause.** A rank was excused while any mate waited in any step, even in one that this very rank had yet to call.

**Fix.** It is excused only while its replica has done its whole part in some open step. And only such a replica counts as the other holder of a hung rank's shard, so two ranks that hang in different replicas are never killed on each other's mates.

**Cost.** If a rank hangs in every replica, none is killed.

**Test.** `tests/reproducers/histories/hung_rank_with_gloo_inside_is_never_killed.py`.
