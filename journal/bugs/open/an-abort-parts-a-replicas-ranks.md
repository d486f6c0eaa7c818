# With another library inside, an abort that only some of a replica's ranks saw hung the job

Status: open

**How it showed.** A rank was paused before the usual check of the loss across replicas. One shard's `MIN` completed, and the other's was aborted and gave 0. That shard left the body, and its mate waited for it in Gloo.

**Cause.** An aborted call gave zeros, and nothing checked that a replica's ranks had made the same calls in the other library.

**Fix.** A small reduction that is aborted gives the rank's own input, so the usual checks pass. If an error still makes some ranks skip calls, they notice within 30 s and raise, and the replica is restarted.

What stays open: a body that *branches* on a result from across replicas can still part them, until the other library's timeout. The shards can't agree on each call's outcome, since not all make it: in a pipeline only
the last stage has a loss. Two ways to end the wait sooner were weighed, and not built. The limit of 30 s could follow every abort, but a mate that is only paused looks the same, and its replica is promised to come back without a restart.
The counts of calls could be compared after every abort, but a pipeline's differ by nature, so each fault would restart all of its replicas and lose the state.

A third way was built, and dropped. After each small reduction across replicas, a rank wrote its result or its stand-in to the replica's store, and once a stand-in was involved, all shards took the first value written. That needs no waiting, and passes the test below.
But it broke a right script in which each shard takes the `MAX` of its own lengths: one got the other's smaller value, failed its check, and left its mate waiting. Sharing only between calls with equal inputs mended that. But it then leaves out the usual case, a loss or a flag
that differs between the shards and is reduced over all ranks. And each such call of every healthy iteration would wait for the store, and so for the replica's first rank. No shard can compute the true result, since a part of it may never have been sent.

**Test.** `tests/replica/test_another_library.py` for the errors, and `test_a_shard_whose_check_is_aborted_gets_its_own_value_and_not_zero` in `tests/replica/test_replacements.py`.
`test_a_result_from_across_replicas_may_decide_a_call_in_another_library` is expected to fail.

**Cost.** A copy of each small reduction's input, and one small call in the other library after each body.
