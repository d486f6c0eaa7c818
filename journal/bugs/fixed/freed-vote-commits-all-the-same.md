# In C and Rust, a rank that frees an iteration which has committed unseen loses its state

Status: fixed

**Fixed** by [waiting for a vote's outcome](../../design/a-vote-is-not-the-callers.md). No `update` is late, and no vote outlasts its block. The tests are in `tests/api/test_votes.py` and `tests/test_c.py`.

**How it showed.** This is what remains of [freeing after a timeout](freed-vote-loses-the-state.md). The agents have read every rank's vote before
this one is withdrawn, so the iteration commits. The rank needs another's state, and if all copies of its shard have done the same, entering fails with
`StateLost`. No answer is wrong.

**Cause.** A commit can't be taken back, since other ranks may have applied it. And the program has given up the only means to apply it here.

**Fix.** No safe one is possible in the library. The program has run since the timeout, and a library can't tell what a C function reads, or whether
that memory still exists. Only the program knows, and it says so by calling `driftsum_iteration_commit` again.

Nothing that keeps [the promises](../../../docs/reference/promises.md) is left to try:

- Running `update` at the free, or at the next begin, [was built and undone](freed-vote-loses-the-state.md), since it gave a wrong weight.
- Withdrawing the vote at the timeout already, and not at the free, [was built in two forms for Python](late-update-reads-what-no-snapshot-covers.md), on the client that C shares. Both ended right jobs.
- Refusing the free, or the next begin, would keep the state only for a program that then commits again, which this one doesn't.
- Doing the iteration again from the state before it was not built. It would commit one iteration twice (P53). And it could help only if every rank of the job had freed its vote,
  since a shard that has applied the update can't go back.

**Test.** `still_open_dropping_an_iteration_that_has_committed_loses_the_state` in `crates/cli/tests/rust_api.rs`.
`test_committing_again_after_a_timeout_keeps_the_state` in `tests/test_c.py` shows the way round it.

**Cost.** None.
