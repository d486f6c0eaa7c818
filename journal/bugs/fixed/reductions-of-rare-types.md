# Reductions of rare types gave wrong numbers or raised, and `reduce` took a root that doesn't exist

Status: fixed

**How it showed.** `reduce_scatter` of 32-bit integers by `PREMUL_SUM` gave 1082130432, a float's bits, for 4. `reduce` to a rank that
doesn't exist returned. Complex `reduce` and `reduce_scatter` raised, and so did wide unsigned integers and inference tensors in a group
whose ranks are out of order.

**Cause.** The product with the factor changed the type. The root was only compared with this rank. PyTorch views complex numbers as pairs
only for `all_reduce`, and has no indexing for those integers.

**Fix.** `PREMUL_SUM` takes only floats, the root is checked, complex numbers are viewed as pairs, and rows are reordered by `cat` and
`stack`.

**Test.** In `tests/backend/test_torch_order.py`: `test_reductions_of_rare_types_are_right_or_refused`.

**Cost.** `all_reduce` of integers by `PREMUL_SUM`, which rounded through floats, is refused too.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
A later check ran 15 types and eight operations on three ranks, by `all_reduce`, `reduce` and even and uneven `reduce_scatter`, with transposed tensors. Each was right or refused. Averages of integers round down, as documented.
