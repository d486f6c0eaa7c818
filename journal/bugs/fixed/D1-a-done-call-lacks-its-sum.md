# After a caught `Timeout`, later calls succeeded while an array lacked its sum

Status: fixed

**Found by** an independent check of the data path.

**How it showed.** A rank logged the timeout of its first bucket, waited for its last, and stepped on its own gradient. Both handles said `done()`.

**Cause.** The answer of a call whose wait has failed is held until the next wait, so that the array stays the program's. Later calls were delivered all the same, and a held answer counted as done.

**Fix.** Such a call is *unclaimed* (`client/unclaimed.rs`). The answers of later calls in its group are held behind it, and a wait for one raises `ConfigError`, which names the step. `done()` delivers a held answer before it says yes.

**Test.** `tests/reproducers/datapath/call_is_done_but_its_array_lacks_the_sum.py`, and `client/tests/unclaimed.rs`.

**Cost.** A look into an empty map for each call and answer. A program that ignored a timeout and went on now gets an error. Eight tests did that, or demanded that a later call succeed first. They now demand the error and still check that the array is untouched, or wait on the handle, or use a group for each call.

**What lost.**

- Refusing every call after a failed wait is the simplest rule. But a program that polls with `wait(0.1)` and posts more buckets meanwhile is right, and would have failed only when a peer was late.
- Raising at once fails a thread whose call is answered between two waits of another thread. So a call bears with an unclaimed one for 2 s.
- Keeping `done()` false for a held answer would hang `while not handle.done()`.
- The error is no `Timeout`, since a loop that waits again after those would never end.
- Inside an iteration the rule is off. An attempt with an unclaimed call can't commit, and an error there would end a process that holds the state.
- At first every refusal was a `ConfigError`. Eight fault tests then failed, rightly: a second call no longer named the rank that had left. So `TooManyMissing` and `NoQuorum` keep their kind while the step stands.
