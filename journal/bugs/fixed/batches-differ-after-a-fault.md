# `Batches` gave other data after a fault than an undisturbed run got, in silence

Status: fixed

**How it showed.** An independent check tried to break [the fix for loaders](replacement-rereads-its-data.md). After `batches[i].div_(255)`, the next attempt
divided again, and after `batch.pop("labels")` it had no labels. A replacement shuffled otherwise, and its workers drew other random transforms. So the
ranks of a tensor-parallel group could get different inputs.

**Cause.** There were five.

- The next attempt got the very objects that the last body had changed.
- Only PyTorch's global generator and the loader's own were seeded for an epoch. A sampler's own was not, nor NumPy's or Python's.
- A worker was seeded once, so its draws depended on where in the epoch it had begun.
- A survivor didn't read its batch again, so it lacked the draws from NumPy and Python that the replacement made.
- A `Batches` that was made between two loops took its seed from the last body, which a replacement has not run.

**Fix.** `Batches` keeps a copy of the batch, and repeats the effect of its draws. A sampler has a stream of all three generators to itself, for each epoch.
A worker is seeded for each batch, and each batch goes to the same worker wherever the epoch was opened. Seeds that a loop has left behind are ignored.
Objects of unknown classes in a batch are not copied, and a generator that a dataset keeps for itself is not seeded.

**Test.** `tests/test_replica_data.py`.

**Cost.** One copy of each batch. A jump loads up to `num_workers - 1` batches that it doesn't use, and `in_order=False` is ignored. A given seed now gives other random
transforms in workers.

**Attempts to break it.** An independent check jumped into an epoch with two persistent workers that were spawned, and got the same batch. It found that [a second `Batches` of one loader](second-batches-shuffles-otherwise.md) shuffled otherwise.
