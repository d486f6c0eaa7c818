# Checking results in place, checkpoints and notices

An independent check of the features after 83135d5e, on real processes. It ran on three cores of a machine with a load of 30 to 75, with debug assertions.
The builds were 41243a60, 8060ed9d, 02bf7466 and 770b4c8b, in that order.

## What ran

| workload | build | runs | what they met | verdict |
|---|---|---|---|---|
| `lifecycle`, 2000000 to 2000054 and 2100000 to 2100016 | 51 on the first, 14 on the second, 7 on the last | 72 | 11,803 commits, 844 hosts that left on SIGTERM, 73 drains and 66 refusals, 19 short starts, 23 damaged files, 67 returns to an earlier state | P180, P181, P190 to P192 held |
| `lenders`, 0 to 9 | the first; 9 on the last | 10 | 92 faults, and timeouts and aborts on purpose | P1 to P5, P18, P22, P28 and P59 held |
| `lenders`, 100, 101, 107 | the first | 3 | 40 faults among 1,987 tiny steps | held |
| `buckets`, 0 to 2 | the second; 1 on the last | 3 | 49 faults, 829 steps | DDP's and `Replica`'s means were right, and so were the messages from any source |
| seeds 1201, 1202, 3200, 3601, 3702 | the third | 5 | their families' faults | held |
| the lab, at sites of 3, 2 and 2 hosts | the second | 1 | three killed hosts, a whole site among them, and a pause | the five held in 1,614 results |
| the Trainer, with dropout and accumulation | the last | 1 | a kill, SIGTERM, a resume and another kill | an undisturbed run's weights |

**Not checked here:** NAT and `driftsum check` (P210, P211), Lightning and Accelerate, P182, a full disk, a resume with other replicas under faults, a notice amid other faults, and a cut during a short start.
A drain's refusal is judged only by the job's going on, and not by its reason. No attempt that began under a notice or a drain was aborted, but that is only counted, and not in `waves`. CI runs none of the new workloads.

## What was wrong

| finding | now |
|---|---|
| With one damaged file, `share_state` loaded one shard and left the other at its initial state. A gather before the loop gave `[9, 0]`. | Fixed by 5984ee49, and tried again. |
| If the loop ended at that checkpoint, the job exited with 86, although the older one was whole. | The same. |
| With both checkpoints damaged, a call before the loop still runs on the initial state. Entering then raises `StateLost`. | Left. |
| e21d9ca0 undid 380bc0eb, the mending of a racy test. | Restored by 9c0d8d90. |

**This check missed one.** After a timeout inside an iteration, an array that was summed in place held part of its result. CI's families found that. `lenders` followed P22, which speaks only of calls outside iterations, but the page on errors promised more.

## After the last fixes

bbcd4bec fixes that one. On 0f286a33, with two cores, all of these passed: `lenders` 0, 1, 3 and 101, `buckets` 1, and `lifecycle` 2000055 and 2100017.
For these runs, `lenders` also demanded its input back after each of 36 timeouts in an iteration. The committed one doesn't yet: its excuse in `finish` should apply only if the error is not one of `WAITS`.

## Every run that failed

Each was the check's own mistake. No limit, seed or fault was changed.

| run | cause | change |
|---|---|---|
| `lifecycle` 2000002 | The verifier refused a drained launcher's exit code 0, which is documented. | It demands 0. The same record then passed. |
| `lifecycle` 2000024, 2000033 | The verifier refused exit code 86. Every copy of a shard had been killed before the first checkpoint. | It refuses 86 once a checkpoint was seen. The same records then passed. |
| `buckets` 1 | DDP with replicas of three ranks, which `Replica` refuses. | Replicas of one. |
| again | DDP's first import took longer than `patience`, which is 2 s, so ranks were dropped as they set up. | It is imported before the job begins. |
| again | Messages across replicas in a body, which `Replica` refuses. | They stay within a replica, in seed 2. |
| again, twice | A new ticket in each attempt, which `Replica` takes for skipped data. | `check_loader=False`. The first edit had not applied. |
| two scripts by hand | A gather's output had the wrong size, and `transformers` was not installed. | |
