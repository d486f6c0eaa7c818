# Every promise, checked against records

Someone who wrote none of the library checked [the list of promises](../docs/promises.md) against records of real processes under faults.
With the fixes in, **one record had a wrong sum**, whose cause is [since fixed](bug-queued-operation-is-left-out.md). None had a wrong state, a bad checkpoint or a wrong exit code. One record has [a stall](#a-stall-that-is-left), which is open. Other promises are broken by
the README's [known issues](../README.md#known-issues), which no record provokes. Many were not checked by any record.

## How

```sh
testing/checks/everything /tmp/records 3     # the number picks the seeds; 0 to 3 are used below
python -m testing.checks.thousand /tmp/records 1 --seconds 40
python -m testing.soak /tmp/soak --faults 60 --gap 30 --host-timeout 10 --seed 1
```

Every rank and agent is a process of its own, and hosts are network namespaces on one machine. Its 32 cores were shared with other work, at a load of
mostly 30 to 95. [Five workloads](../testing/checks/README.md#further-workloads) are new: `firewalls`, `backend`, `checkpoints`, `launches` and `thousand`.
Their verifiers call nothing in the library. Bounds on waits have an allowance of 3 s, and that on an agent's end has 10 s.

| library | what | runs | faults | results | failed runs |
|---|---|---|---|---|---|
| before most fixes | `everything`, 0 | 45 | 420 | 579,645 | 10 |
| with most fixes | `everything`, 1 | 45 | 527 | 483,110 | 1 |
| with those to `Replica`'s state and the agent's memory too | `everything`, 2 | 45 | 589 | 479,409 | 0 |
| 9b8249b, which lacks only the fixes for that wrong sum | `everything`, 3 | 45 | 567 | not counted | 2 |
| with the fixes to checkpoints and the backend, but not to membership or the launcher | the soak | 1, of 30 minutes | 60 | 67,400 | 0 |
| before the fixes | `thousand`, a plain job | 1 | 15 | 28,798 | 0 |

A launch counts as one fault. A result is one rank's, and a commit counts as one. **None of this ran on the final commit**, unless a later row says so.

**The verifiers can fail.** After each run that passes, the five new ones forge its record in 3 to 12 ways, such as a bit, a member, a state, an exit code or a wait,
and the run fails unless each is noticed. And before the fixes, four of them found the bugs that they were written for: see [the failed runs](#every-failed-run).

## Verdicts

*Held* means that no record broke the promise, under the faults above. It says nothing of the parts in the last column. *Broken* by a known issue is taken from that issue's test.

These verdicts were drawn up before the last row of runs, and before most of the known issues were found. Each known issue breaks its promise, whatever its row says here. In particular,
those under "Wrong answers" break P2, P45, P55, P65, P68 and P69, and those on lost state break P7, P34, P57, P60 and P64.

| promises | verdict | by | not covered |
|---|---|---|---|
| P1, P3, P4, P5 | held | every workload | |
| P2, P45 | **broken**: one command that is launched twice at once may be summed with itself. Otherwise held | every workload; `launches` has two different commands at once and in turn, and relaunches | |
| P12, P33 | **broken** in time, [by a record](#a-stall-that-is-left). Safety held, and steps always went on once faults had stopped | all families; `firewalls` | |
| P34 | **broken**: a host whose frames take longer than `patience` is dropped. Otherwise held | all families; `firewalls` | |
| P53, P55, P59 | **broken**: a late `update` may read a cleared tensor. Otherwise held | the transactional families, `callers`, `firewalls`, `launches` | |
| P57, P107 | **broken**: a replacement can't join a second model's training, and a body's own `comm.all_reduce` may end the survivors. Otherwise P57 held | the same, and `habits` | the refusals of P107 |
| P63, P109 | **broken**: an abort may part a replica's ranks in another library. Otherwise P63 held | `partnered` | Gloo or NCCL inside |
| P68 | **broken**: a replacement can draw another rank's random numbers. Otherwise held | `habits`, `checkpoints`, `pytorch` | tensor parallelism |
| P71 | **broken** in C: freeing an iteration whose commit has timed out can lose the state | | no record has C, Rust, CUDA or RDMA |
| P6, P7, P8, P91 | held | all families; `firewalls` and `thousand` pause a host for 31 s | the bound itself: the families allow 5 s more |
| P9, P11 | held | all families | every order of arrival; times |
| P10 | held, **before the fixes** | `thousand` | cuts; counts of messages |
| P13, P14, P16, P20, P24, P25, P85, P94 | held | the families, `callers`, `backend` | the GIL; 65,000 groups |
| P17, P18, P19, P21, P22, P23, P28, P30, P86 | held | the families, `callers`, `backend` | which step a queued call's error names |
| P31, P32, P35, P36, P37, P39, P40, P42, P93 | held | the families, `firewalls`, `callers` | over 32 hosts, but for `thousand` |
| P38 | held | a frozen host that wakes beside its replacement | other strays |
| P41 | held | `slowdown` | whether a slow host is left out is only reported |
| P43, P44, P46, P49, P50, P51, P60, P61 | held | `endings`, `encore`, `leaving`, `launches`, `firewalls` | faults during the first start; SIGTERM to an agent |
| P52, P64, P98, P99 | held | `launches`, the soak | which code a failure has; cut-off majorities |
| P54, P56, P58, P62 | held | the transactional families | |
| P65, P66, P67 | held | `backend`: ten kinds of operation, with errors on one rank and waits after timeouts | other types and operations, frameworks, Ctrl-C, `average_hook` |
| P69 | held | `checkpoints` | a writer that is slower than `patience` every time |
| P75, P78, P90 | held | `buckets`; `firewalls` idles for 130 s, and loses, repeats, damages and swallows bytes | forged checksums |
| P89 | held | `terrain` | the syntax of `DRIFTSUM_NICS` |
| P95, P103, P104, P105, P106 | held | `callers`, `habits`, `checkpoints` | limits on arrays and memory; optimizers but SGD and AdamW |
| P15, P26, P27, P92, P96 | not checked | | The records have these calls and errors, but no verifier judges their times or their choice of kind |
| P29, P47, P48, P84, P100, P101, P102, P108 | not checked | | They need mistakes that the workloads don't make. Only direct tests do |
| P70, P110, P111 | not checked | | No workload has torchft, TorchTitan or the profiler |
| P72, P73, P74 | not checked | | No workload runs out of memory, or measures it |
| P76, P77, P79, P80, P81, P82, P87, P113 | not checked | | No workload has an attacker, another user or encryption |
| P83, P88, P112 | not checked | | No workload reads the status or the metrics |
| P97 | not checked | | These runs had no racks, and nothing shows that a duty moved |

## A stall that is left

In `firewalls` with seed 104, host 1 lost all incoming packets of over 1,200 bytes for 12 s. `max_missing` allowed going on, and `patience` was 2 s, but no step completed until the repair.
The bound is 8.5 s. Its connections to host 2 went through the check's proxy, which keeps TCP healthy, and that path was never called dead.

In 39 trials of that fault, steps went on after 2.4 to 7.7 s, and once after 9.8 s, again on a host behind the proxy. The likely cause is that such a lane ends only by the timer for lanes that make no progress,
which takes 5 s and doubles, and that the host is heard through it meanwhile. The bound was left as it is. Later, that timer was found to [stay doubled](bug-stall-timeout-stays-doubled.md), which is fixed. But seed 104 then still stalled for 10.4 s, so [this is open](bug-lost-large-packets-behind-a-proxy.md).

## Every failed run

| runs | library | what failed | cause |
|---|---|---|---|
| `firewalls` 0, 100, 101 (twice) | before the fixes | a rejected NIC dropped a replica; a rejected path lost the state; a rejected host hung the job for good; lost large packets, and agents without ranks, stopped steps | known bugs, since fixed |
| `firewalls` 0, 1 | before the fix for large packets | steps stopped for 12 and 6.8 s | the same |
| `firewalls` 104, and one trial of that fault alone | after it | steps stopped for 12 and 9.8 s | **open**, above |
| `launches` 0, 1 (twice), 2 | before the fixes | exit code 0 after a kill in the final save; training began again at 0; `sys.exit(1)` ended the job; two launches were summed together; relaunches hung | known bugs, since fixed |
| `launches` 1, in a draft | before the fixes | launchers ran for ever beside a rank that kept failing | The draft's script waited for that rank, and `max_missing` let the job go on. That story now has `max_missing` 0 |
| `backend` 0 (twice), 1 | before the fixes | calls were paired wrongly, also with no fault; a timeout of 4 s took 19 | known bugs, since fixed |
| `checkpoints` 0, 1 (twice), 2, 3 | before the fixes | a torn checkpoint, or one saved while a layer was frozen, didn't load; one resumed with a wrong state | known bugs, since fixed |
| `habits` 0 | once unused weights kept `grad=None` | other weights than the replay's | The replay imitated the old zeros in clipping's norm. It now does what one process does, and that record passes. A second reader agreed |
| `thousand` 1, in a draft | before the fixes | the verifier missed a forged digest | It trusted the digests. It now computes them, and that record passes |
| `backend` 12 | 9b8249b | a wrong sum passed for a success | [a queued operation was left out](bug-queued-operation-is-left-out.md), since fixed |
| `flood` 2214 | 9b8249b | a rank died of "can't start new thread" | The check was wrong. As its namespace ended, the kernel refused a thread of the workload's. It now kills the ranks first |
