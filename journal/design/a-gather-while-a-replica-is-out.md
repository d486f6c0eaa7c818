# What does a gather give while a replica is out?

**The problem.** It gave copies of a present replica's parts in the absent one's places, and warned once. With unchanged weights, the Hugging Face Trainer's `eval_loss` was 5.1699
with four replicas and 5.2541 with three, in an independent check. Whatever picks the best model by that figure is misled.

| in the absent places | outcome |
|---|---|
| copies | counts data twice |
| zeros | a mean loss falls by the absent share, and so looks like the best. An object can't be unpickled from them |
| NaN | integers and objects have none, and `if loss < best` takes NaN for a bad epoch, so early stopping is misled in silence |
| wait for the replica | it comes back only at an iteration, which can't begin meanwhile |
| **nothing: the call raises `Incomplete`** | chosen. No figure is better than a wrong one |

An error after a fault only ends that `on_commit`, so the job goes on. With the real Trainer on three replicas (`tests/frameworks/evaluating.py`), every evaluation that finished gave 3.641824, and those
without the third gave a warning. In a body, or between two loops, the same error would end the job. So there a gather is refused while all replicas are still present, as a broadcast is.
The price: a script that gathers in its body must move that, and whatever follows a gather in `on_commit` is skipped while a replica is out, unless the script catches the error.

**A wrong guess.** At first `on_commit` could gather in any group. But with a group for each shard, a kill can fail one group's call after another's has completed. One rank of a healthy replica then
left `on_commit`, while its mate waited for it in the next call until `timeout`. So only a gather from all ranks is allowed there: that fails for all or for none.

**What stays.** `SUM` and `AVG` are over the replicas that are present. They count nothing twice, and a sum of losses over a summed count is right for the data that was seen. A script that divides a `SUM`
by a constant gets too little, with a warning. To refuse every `SUM` [would refuse most logging](replica-is-never-silently-wrong.md). `SyncBatchNorm` gets zeros, which it takes for an empty batch.
The stand-ins of an aborted body still are copies, and are thrown away with it.

Tests: `tests/backend/test_absent_replicas.py`.
