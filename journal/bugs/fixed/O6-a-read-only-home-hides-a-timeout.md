# With a read-only home, a timeout became a hang

Status: fixed

**Found by** an independent check of ordinary users and schedulers.

**How it showed.** DDP's `backward()` had raised nothing 45 s after a peer hung, with a timeout of 5 s.

**Cause.** The flight recorder's dump raised, before the operation had told its waiters.

**Fix.** `Task._notify` logs the failure of any observer, and goes on.

**Test.** `tests/reproducers/operators/read_only_home_turns_a_timeout_into_a_hang.py`.

**Cost.** None.
