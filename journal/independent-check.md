# The independent check

Someone who had not read the implementation listed the promises (`checks/promises.md`), wrote `checks/`, and ran it.

## What was run

37 seeds of at least 45 s each on optimised builds, with 8 to 64 ranks on 5 to 41 hosts: 616 faults, 46,391 steps and
918,893 results. Other work kept the load at 50 to 110 on 32 cores. The checker finds all 17 errors of `checks/planted.py`.

## What was found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. No call hung and no agent panicked.

1. **After `rejoin(load)`, a subgroup's step can be older than the snapshot**, apparently when the donor isn't in that group.
   With changing sizes it shows as `Mismatch`, and seeds 12, 13, 20 and 36 never became whole again; seeds 1, 4 and 29 met it
   too. With equal sizes it is silent: of 6 ranks in pairs, a restarted one got iteration 4's sum in iteration 5.
2. **Later handles raise a stale error.** After step 118 had timed out and then returned, the first wait on step 119 raised
   "step 118 timed out" at once, and so did each later handle (seed 31, and many others).
3. **`init` and `rejoin` raise `ConfigError` when they run out of time** before the host is admitted (seeds 6, 12 and 23).
   The documents promise `Timeout` or `NoQuorum` there.

Unharmed ranks were dropped, or steps paused too long, only in seeds 4 and 29, which had met the first fault.

## What went wrong with the check itself

- Its first arithmetic produced several kinds of NaN, and accused correct results.
- It filed a call under the step that the workload intended. After the first fault above, that made one step look both
  complete and `Incomplete`. It now uses the step that the library announced.
- In seed 29, thousands of retries made the search for the calls that explain a sum too long. It is now bounded.
- Linux refuses to let a user namespace alter packets, so damaged frames are not checked. Four runs ended on that refusal,
  and are not counted above.

## Two replaced tests

Both old tests in `tests/test_comeback.py` were wrong by the documents, and their replacements are as strict. A repeated
call's array can't be in a sum that is already complete, so it must not be `included`. A group ends with its last host, not its
last rank. Stricter forms of both passed too: poison in the repeated calls, and no view change before the group's host dies.
