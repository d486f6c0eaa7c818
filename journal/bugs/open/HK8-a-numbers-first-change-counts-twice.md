# A number's first change counts twice in a replacement

Status: open.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A weight is halved after step 6, and rank 0 is killed there. Its replacement halves it twice.

**Cause.** It is healed twice, and the second heal doesn't name what the first has set.

**Test.** `tests/reproducers/scripts/first_change_of_a_number_counts_twice.py`, expected to fail.
