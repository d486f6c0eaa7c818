# A save by all that follows a lone one from the same line is only warned of

Status: open

**How it showed.** In a loop over folders, the first replica saved to two, and the other only to the second. That one returned with a warning that it can't confirm its checkpoint. The first replica then wrote it alone, so nobody would have taken over.

**Cause.** [Saves are told apart](bug-a-lone-save-is-taken-for-the-next.md) by their folders and lines together. If only the folders differ, it looks like one save for which each replica names its own folder.

**Fix.** None was built. Waiting for a further save would cost 3 s at every save of a script whose replicas name different folders.

**Test.** `test_a_save_by_all_may_follow_a_lone_one_from_the_same_line`, an expected failure in `tests/test_lone_saves.py`.

**Cost.** None.
