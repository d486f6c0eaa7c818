# A resumed script that trains in rounds skipped rounds

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 18 steps for 30.
- **Cause.** F8's fix took the first calls of `epochs` for those behind the checkpoint. With equal counts, a script that leaves those out makes the very same calls.
- **Fix.** The place also has its own call's count. The first call after `load_state` goes on from it if the counts agree, as in the last release, and warns if that is in doubt. Guessing from a counter in the registered objects was rejected: it misses a round that is kept in a folder's name.
- **Test.** Its reproducer.
- **Cost, and what is left.** This undoes a part of F8's fix, [which came back](F8-equal-phases-are-not-told-apart.md). The second phase in `test_resumes.py` has another count now, and its old case is that bug's reproducer.
- **Since then** such a script [numbers its calls, or is refused](../../design/phases-under-accelerate.md).
