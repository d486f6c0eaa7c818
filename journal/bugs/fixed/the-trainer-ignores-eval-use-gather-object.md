# The Trainer ignored `eval_use_gather_object`

**Found by** running each option of the two trainers beside the plain framework, and with kills.

**How it showed.** `compute_metrics` got joined tensors, where the plain Trainer gives lists.

**Cause.** The Trainer looks for the keyword in the signature of `gather_for_metrics`, and the adapter's has only `**options`.

**Fix.** The adapter passes it if `eval_do_concat_batches` is off. With that on, the plain Trainer made 120 rows of 17, so the adapter still gathers tensors there.

**Test.** `tests/frameworks/test_options.py`.
