# The last check of every promise

An independent check with fresh seeds, on real processes in network namespaces. The machine had 32 cores and a load of about 20 at most, when looked at.

## What ran

On a release build of 9b73449c:

| workload | runs | what they met | verdict |
|---|---|---|---|
| `everything`, rounds 17 and 18 | 144 | 1,765 faults | 140 passed. `divergers` and `neighbours` failed in both: see below |
| `lifecycle`, 7100 to 7130, and the same plus 1000000, 2000000 and 2100000 | 124 | 55,175 commits, 179 power cuts, 1,431 hosts that left on SIGTERM, 29 damaged files, 17 short starts | all passed |
| `gateways` 30 to 32 | 3 | 25 faults behind NAT and on one subnet | P1 to P5 and P211 held |
| `surveys` 0 (twice) to 3 | 5 | in each, `driftsum check` on two healthy networks and five faulty ones | P210 held for `check`; four runs failed by the trial's own mistakes |
| `folders` 0 | 1 | a full disk with kills and a notice, four jobs to refuse, resumes with three replicas and one | P180 to P182 held |
| `adapters` 0 to 2 | 3 | Lightning, Accelerate and the Trainer, each with six faults | P200's weights held, at every step |
| `lenders` 0 and 1, `lifecycle` 2000000 and 2000001, as CI now runs them | 40 | ten times each | all passed |

No record had a wrong answer or lost state. `lenders` now demands its input back after a timeout in an iteration.
`buckets` is not in CI: its ranks set DDP up under a `patience` of 2 s, so a busy machine could fail it.

**Not checked:** P70, P87 and P110, whose packages were not installed; GPUs, RDMA and 1,000 ranks; the frameworks' own checkpoints and evaluations; and promises that only a direct test covers.

## Every run that failed

| run | cause | change |
|---|---|---|
| `divergers` 69, 72 | It expected a comparison in the iteration that meets a loss. Under P57 that attempt now commits, so `Diverged` comes one update later than it once did. | It counts bodies: no attempt that begins after the loss may run one before the comparison. 69 and 70 then passed. |
| `neighbours` 68, 72 | Its squatter took one of the agent's several socket names, so two ranks never met it. A first guess, that it left too soon, was wrong, and failed once more. | It takes them all. 68 then passed. |
| `surveys`, four runs | The new trial missed the rank's prefix on each line, and then looked for an absent host by number, where the report gives its address. | 3 then passed. |

## After the last fixes

Both builds had debug assertions. Every run passed.

| build | runs |
|---|---|
| 335626b2, whose library is that of 9b73449c | ten of `lifecycle`, `gateways` 33 to 35, `folders` 1, `adapters` 3 and 4, `lenders` 83 and 183, `buckets` 82 |
| 5b101f9e, with the fixes of hooks, slow NICs and resumed ranks | `lifecycle` 7300, 2007300, 2007301 and 2107300, `folders` 2, `lenders` 85, `gateways` 38, seed 1385 |

The check did not meet two gaps that are known otherwise: a short start can pass a silent holder over (P60, P180), and [moved slices can overrun an agent's memory](../bugs/fixed/moved-slices-overrun-the-reservation.md) (P72).
Both have been fixed since.

## The check of 0fc91a74

The build had debug assertions. The runs shared four cores, two or three at once, beside CI. The machine's load was 16 to 75. **No record had a wrong answer or lost state.**

| workload | runs | what they met | verdict |
|---|---|---|---|
| seeds 93 and 95, and one each of 27 families, from xx93 to xx96 | 29 | 239 faults | all passed |
| `lifecycle`, 7500 to 7509, and the same plus 1000000, 2000000 and 2100000 | 40 | 17,077 commits, 46 power cuts, 8 short starts | one failed |
| 28 further workloads, mostly with seed 93 | 34 | 402 faults and launches | two failed |

| failed | cause | change |
|---|---|---|
| `watchers` 93 | **P88 was broken.** A healthy NIC was named slow, at "164 of 360 Mbit/s", until over 20 s after both of its host's were at 200 again. The other had been at 20, and then briefly unshaped. Not traced. | None. It is a known issue. |
| `lifecycle` 2007500 | The record was clean, but the verifier missed its own forgery of a needless kill. By reading, it excuses any kill of a rank that is born within 5 s of its host's power cut. | None. That excuse is too wide. |
| `neighbours` 93 | No rank started. With an editable install `init` imports a module from a folder that the other user can't read. | None. P80 and P113 were not checked. |

**Not checked:** 1ebe40f2, which came later and logs a lane's end; a release build; GPUs, RDMA and the plugin for NCCL; the families with over 16 ranks; `compiled`, `titans`, `quorums`, `leaks` and the soak;
idle spells and the pause of 31 s; and promises that only a direct test covers.

### While the last fixes landed

| trial | before the fix | after it |
|---|---|---|
| `relaunches`, an absent holder (P60, P180) | All four stories went back, by 20 to 272 iterations. | None of 16 did. Two runs failed by the trial's own mistake: it gave its verifier the wrong `max_missing`. |
| `relaunches`, a resume at the last count | It passed, so it does not reach that bug. | It passed. |
| `late_sums` (P72) | An agent died in one of eight runs, with seed 6. | None died in ten. At that rate this is weak evidence. |
| six Lightning scripts that steer by a figure (P200), not kept | One read a void figure through `items()`, and ended with other weights. | It raises, as documented. All survivors then fail, so the job needs a checkpoint. |
| a path that is slow one way, the other, or both (P88), not kept | not run | Each was named, and nothing else, in one run. |
| seed 1592 | It failed for a needless abort. The checker was wrong: a vote had timed out, which is a documented cause. | The same record passes. |
