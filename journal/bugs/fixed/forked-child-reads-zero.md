# In a forked child, `comm.committed` and `comm.step` were 0

Status: fixed

**How it showed.** A child that wrote a checkpoint would have labelled it iteration 0.

**Cause.** A child may not take its parent's locks, and got each type's default instead.

**Fix.** Python raises `Closed`, as promised. The functions of Rust and C can't fail, so they give the true count as of the fork, and the
largest number for the step.

**Test.** `test_a_forked_child_is_told_no_false_counts` in `tests/test_leaving.py`, and `test_a_forked_child_reads_the_true_count` in
`tests/test_c.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
