# After SIGTERM, `close()` saves a changed pickle or array that has a clock in it

**Found by** the fix of [SG3](SG3-a-clock-lets-a-changed-state-be-saved.md), of which it is the rest. d2df974d's `close()` compares nothing at all.

**How it shows.** `save` gives one pickle or array, with a place and a clock that is kept after the block. The program moves its place after its loop, and closes. The next launch skips batches.

**Cause.** The clock excuses its block of 4 KiB. The library can't see the values in such bytes.

**Tried.** A build whose `close()` excuses no block passed this reproducer. Both of [SV5](SV5-close-skips-a-state-with-a-clock.md)'s then failed, with 21 of 22 commits saved.

**No rule on the bytes can serve both.** Take an array of two bytes, whose first has grown by 1 after every block. It is `[255, 0]` at the last commit, and `[0, 1]` at `close()`.
In one program that is a count of 16 bits, and must be saved. In the other it is a count of 8 bits and an epoch that has moved after the loop, and must not. Their calls and bytes are all the same.
To excuse only the bytes near those that have changed would catch this reproducer's pickle. It would also lose the last commit of any program that writes each step's loss to the next place of an array.

Both programs break the rule that only `update` and `load` change the state. Plain values, outside a pickle or an array, are guarded one by one.

**Fix.** Nothing is excused any more, and the code that learned which bytes are restless is gone. A program with a clock or a count in its state calls `save_now()` before it closes, or makes its commits since the notice again. See [the decision](../../design/which-state-is-saved.md).

**Test.** `tests/reproducers/core/close_saves_a_changed_pickle_that_has_a_clock.py`.
