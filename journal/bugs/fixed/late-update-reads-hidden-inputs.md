# A late `update` read a changed file, environment variable, iterator or sparse tensor, and was wrong with no error

Status: fixed

**How it showed.** A loop caught a `Timeout` from leaving a block, and changed an input of `update` before its next `with`: a file, `os.environ`, a `StringIO`,
a `ContextVar`, an iterator's place, a sparse tensor's values, or `requires_grad`.

**Cause.** No variable or attribute shows these, so [neither the snapshot nor its check](late-update-reads-a-changed-object.md) saw the change.

**Fix.** The environment, context variables, a `StringIO` and `requires_grad` are put back while `update` runs. Sparse tensors on the CPU
are compared, and `update` doesn't run if one has changed. So are Python's own iterators, [if `update` uses them](late-update-is-stopped-needlessly.md). For files, an audit hook sees which ones the late `update` opens for reading (`python/driftsum/_files.py`). If one was
changed after the timeout, the rank logs that, gives up its state, and loads another's. [Some cases remain](late-update-reads-what-no-snapshot-covers.md). Among them is a file system
whose times are coarse, or come from another machine's clock.

**Test.** `tests/test_late_update_inputs.py`.

**Cost.** Availability: what is only noticed costs the rank its state, and gives `StateLost` if all replicas do the same. That includes a file that was written again with
the same contents, a log that both the loop and `update` read and write anew, and a generator or a used-up iterator that `update` can reach but doesn't use. A changed file or iterator may be noticed only once `update` has run, so the rank's own copy is then wrong: don't save it.
Speed: a late `update` waits for two ticks of the kernel's clock, and its process keeps an audit hook from then on.

**Attempts to break it.** An independent check found [three things that stopped a right update](late-update-is-stopped-needlessly.md), which are fixed. An `update` that imports modules,
or shares a rotating log with the loop, raised no alarm. One that reads a log and writes it anew, as the loop does too, does raise one. That stays, since it looks just like a gradient in a file.
The tests that need no PyTorch also passed on Python 3.10, 3.12 and 3.13.
