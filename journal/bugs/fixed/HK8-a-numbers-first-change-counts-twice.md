# A number's first change counts twice in a replacement

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A weight is halved after step 6, and rank 0 is killed there. Its replacement halves it twice.

**Cause.** It is healed twice, and the second heal doesn't name what the first has set.

**Fix.** Until a replacement's first step ends, each load first undoes the last. The undo of a step also left a number in place if only its class had had it before, and now deletes that.

**Test.** `tests/reproducers/scripts/first_change_of_a_number_counts_twice.py` and `tests/frameworks/test_attributes.py`.
