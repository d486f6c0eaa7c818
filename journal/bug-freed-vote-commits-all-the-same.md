# In C and Rust, a rank that frees an iteration which has committed unseen loses its state

Status: open

**How it showed.** This is what remains of [freeing after a timeout](bug-freed-vote-loses-the-state.md). The agents have read every rank's vote before
this one is withdrawn, so the iteration commits. The rank needs another's state, and if all copies of its shard have done the same, entering fails with
`StateLost`. No answer is wrong.

**Cause.** A commit can't be taken back, since other ranks may have applied it. And the program has given up the only means to apply it here.

**Fix.** No safe one is possible in the library. The program has run since the timeout, and a library can't tell what a C function reads, or whether
that memory still exists. Only the program knows, and it says so by calling `driftsum_iteration_commit` again.

**Test.** `still_open_dropping_an_iteration_that_has_committed_loses_the_state` in `crates/cli/tests/rust_api.rs`.
`test_committing_again_after_a_timeout_keeps_the_state` in `tests/test_c.py` shows the way round it.

**Cost.** None.
