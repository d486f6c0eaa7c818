# A replacement puts older weights in `best.pt`

**Found by** an independent check of ordinary scripts.

**How it showed.** The file was saved before the first loop or after an early one, and again later. Rank 0's replacement made only the early save again, so the file ended with those weights.

**Cause.** A replay was free to write wherever it had the right state, though the later saves were in hooks, or after loops whose state was gone.

**Fix.** The job notes how many loops each replica had behind it at its last commit. Only the saves after later loops can have been cut short, and only those may replace a file. The same holds from the moment that a replacement has made its first `Replica`.

**Cost.** A save before that moment is still made again. See T21.

**Test.** Its reproducer.
