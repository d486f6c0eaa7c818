# `SparseAdam` lost rows

**Found by** an independent check of `Replica`.

**How it showed.** With a margin loss the weights were 0.16 off.

**Cause.** `to_sparse` dropped rows that were used and had zeros.

**Fix.** The replicas also exchange a flag for each row.

**Test.** `sparse_rows_that_get_zeros` in `tests/replica/test_all_gradients.py`, and the reproducer.

**Cost.** One more step for each sparse gradient.
