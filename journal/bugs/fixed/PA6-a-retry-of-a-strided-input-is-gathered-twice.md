# A retry with a strided input was gathered twice

**Found by** an independent check of the promises (PA6).

**How it showed.** The peer got an earlier batch's column.

**Cause.** The backend compared only outputs.

**Fix.** It compares inputs too.

**Test.** The reproducers of PA6 in `tests/reproducers/bugs.txt`.

**Cost.** None in a healthy job.
