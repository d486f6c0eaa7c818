# A late `update` read a changed file, environment variable, iterator or sparse tensor, and was wrong with no error

Status: fixed

**How it showed.** A loop caught a `Timeout` from leaving a block, and changed an input of `update` before its next `with`: a file, `os.environ`, a `StringIO`,
a `ContextVar`, an iterator's place, a sparse tensor's values, or `requires_grad`.

**Cause.** No variable or attribute shows these, so [neither the snapshot nor its check](bug-late-update-reads-a-changed-object.md) saw the change.

**Fix.** The environment, context variables, a `StringIO` and `requires_grad` are put back while `update` runs. Python's own iterators and sparse tensors on the CPU
are compared, and `update` doesn't run if one has changed. For files, an audit hook sees which ones the late `update` opens for reading (`python/driftsum/_files.py`). If one was
changed after the timeout, the rank logs that, gives up its state, and loads another's. [Some cases remain](bug-late-update-reads-what-no-snapshot-covers.md). Among them is a file system
whose times are coarse, or come from another machine's clock.

**Test.** `tests/test_late_update_inputs.py`.

**Cost.** Availability: what is only noticed costs the rank its state, and gives `StateLost` if all replicas do the same. That includes a file that was written again with
the same contents, and an iterator that `update` can reach but doesn't use. A changed file is noticed only once `update` has run, so the rank's own copy is then wrong: don't save it.
Speed: a late `update` waits for two ticks of the kernel's clock, and its process keeps an audit hook from then on.
