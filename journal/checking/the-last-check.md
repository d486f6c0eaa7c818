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
