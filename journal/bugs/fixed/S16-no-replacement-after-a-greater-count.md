# After a resume with a greater count, no replacement could join

**Found by** an independent check of the checkpoints.

**How it showed.** A kill before the first commit gave each replacement `ConfigError`.

**Cause.** Only founders allowed for a new count.

**Fix.** Any process that has ended no loop allows it, if its state comes from a file. A live donor's place has a third element that files lack, so their format is unchanged.

**Test.** `test_a_replacement_may_join_before_the_first_commit_with_a_greater_count` in `tests/checkpoint/test_resumed_places.py`, and the reproducer.

**Cost.** None.
