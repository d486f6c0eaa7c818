# A save by all that followed a lone one from the same line was only warned of

Status: fixed

**How it showed.** In a loop over folders, the first replica saved to two, and the other only to the second. That one returned with a warning that it can't confirm its checkpoint. The first replica then wrote it alone, so nobody would have taken over.

**Cause.** [Saves were told apart](a-lone-save-is-taken-for-the-next.md) by their folders and lines together. If only the folders differed, it looked like one save for which each replica names its own folder.

**Fix.** Lines no longer count. Each replica compares its folder and iteration with the writer's, and if they differ it comes again for the writer's next save. It waits 3 s for that to begin, and otherwise warns.
A round that some rank has left in this way is void, and the others hold another, so a later save still pairs up.

**Test.** `test_a_save_by_all_may_follow_a_lone_one_from_the_same_line` in `tests/checkpoint/test_lone_saves.py`.

**Cost.** A replica that names another folder than the writer's, or spells it differently, now waits 3 s at each save before it warns, and [leaves calls behind](a-lone-save-can-cost-a-replica.md).
If a save to a common folder follows before the next iteration, it may warn of that too. One call of the roll call has 8 bytes for each replica.

**Attempts to break it.** An independent check ran [random series of saves](some-partial-saves-stop-the-job.md) from one line, to common folders and to each replica's own. A save that raised no doubt was always whole. One replica warned of a save by all that had been written.
