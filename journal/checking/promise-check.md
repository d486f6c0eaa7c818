# Every promise, checked against records

**Superseded in part:** [a later check](checking-whole-jobs.md#verdicts) has newer verdicts on lost hosts, spares and restarts. Many of the bugs that are named here have since been fixed, as their pages say.

Someone who wrote none of the library checked [the list of promises](../../docs/reference/promises.md) against records of real processes under faults.
In the kept workloads, with the first fixes in, **one record had a wrong sum**, whose cause is [since fixed](../bugs/fixed/queued-operation-is-left-out.md). None had a wrong state, a bad checkpoint or a wrong exit code.
Records show [a stall](#a-stall-that-is-left), [a seed with too many peers](../bugs/fixed/most-hosts-turn-to-one-after-faults.md), [a needless abort](../bugs/open/an-outsiders-wait-aborts-an-attempt.md)
and [an agent that keeps freed memory](../bugs/fixed/idle-agent-keeps-its-freed-heap.md), which are open. The last check found the last two.
[Scripts for the gaps](#the-gaps-tried-once) also lost a job's state in a split, and trained a finished job again. Both are fixed only in part.

The kept workloads provoke none of the README's other [known issues](../../README.md#known-issues), and **some of those are wrong answers or lost state**. So a run that passes
says nothing of them. [Each promise has a verdict](#verdicts), and 52 of the 129 are broken.

## How

```sh
testing/checks/everything /tmp/records 4     # the number picks the seeds; those used so far are below
python -m testing.checks.paced /tmp/records 2 --seconds 120     # 1,000 ranks; give it 32 idle cores
python -m testing.soak /tmp/soak --faults 60 --gap 30 --host-timeout 10 --seed 1
```

Every rank and agent is a process of its own, and hosts are network namespaces on one machine. Its 32 cores were shared with other work, at a load of
mostly 30 to 95, and briefly up to 180. The verifiers of [the workloads](../../testing/checks/README.md#further-workloads)
call nothing in the library. Bounds on waits have an allowance of 3 s, and that on an agent's end has 10 s.

| library | what | runs | faults | results | failed runs |
|---|---|---|---|---|---|
| before most fixes | `everything`, 0 | 45 | 420 | 579,645 | 10 |
| with most fixes | `everything`, 1 | 45 | 527 | 483,110 | 1 |
| with those to `Replica`'s state and the agent's memory too | `everything`, 2 | 45 | 589 | 479,409 | 0 |
| 9b8249b, which lacks only the fixes for that wrong sum | `everything`, 3 | 45 | 567 | not counted | 2 |
| with the fixes to checkpoints and the backend, but not to membership or the launcher | the soak | 1, of 30 minutes | 60 | 67,400 | 0 |
| before the fixes | `thousand`, a plain job | 1 | 15 | 28,798 | 0 |
| 00ecaa5 | `everything`, 4, still without the six workloads of the next row | 45 | 557 | not counted | 0 |
| 00ecaa5 | `compiled`, `voters`, `partings`, `watchers`, `intruders` and `hoarders`, with their drafts | 32 | not counted | not counted | 6 |
| 00ecaa5 | `backend`, `checkpoints`, `habits` and `launches` from seed 200, and `firewalls` from 90, four each | 20 | not counted | not counted | 0 |
| just after 00ecaa5 | `everything`, 19, stopped to take newer fixes in | 4 | 33 | not counted | 0 |
| just after 00ecaa5 | `thousand`, a transactional job, on 8 shared cores | 1 | 3 | 3,984 | 1 |
| with later fixes to firewalls, pauses, seeds and saves | `everything`, 18 | 52 | 471 | not counted | 1 |
| with those to late updates, freed votes and the launcher too | `compiled` 14 and 15, `voters` 4 and 5, `partings` 2, `intruders` 5 | 6 | 101 | not counted | 0 |
| 3414a06 | `everything`, 5 | 52 | 626 | not counted | 0 |
| 3414a06 | the soak, seed 2 | 1, of 30 minutes | 60 | 69,244 | 0 |
| 5b274b7 | `everything`, 6, still without the workloads of the next row | 52 | 536 | not counted | 0 |
| 5b274b7, and just after | `starts`, `relapses`, `divergers`, `forgetful`, `duties`, `quorums`, `titans`, `leaks` and `neighbours`, with their drafts | 20 | not counted | not counted | 4, all by mistakes in drafts |
| the same | `paced`, with 128 ranks twice, and with 125 hosts of one rank | 3 | 24 | 4,435 | 0 |
| 729d001 | `paced` 2, with 1,000 ranks | 1 | 15 | 40,072 | 1 |
| 502b15b | `everything`, 7 | 61 | 708 | not counted | 1, by a wrong installation |
| 502b15b | that run, `titans` 28, with the installation put right | 1 | 4 | not counted | 0 |
| 8eb8c6f | `everything`, 8 | 61 | 669 | not counted | 0 |
| 64d2354 | `everything`, 9, at a load of 30 to 50 | 61 | 686 | not counted | 0 |
| 64d2354, and for the launcher dd1c78e too | [throw-away scripts for the gaps](#the-gaps-tried-once) | 146 | 1,262, without the launcher's stories | not counted | see there |
| 3ae244d, with the fixes for spares | those scripts for the launcher, and harder splits | 58 | not counted | not counted | 4, by [a finish during a split](../bugs/fixed/a-job-that-finishes-during-a-split-runs-again.md) |
| 69668d0 | `paced` 3, with 1,000 ranks, at a load of up to 33. No agent had over 42 sockets | 1 | 21 | 33,109 | 0 |
| eed07b2 | `everything`, 10, at a load of 20 to 64 | 61 | 660 | not counted | 1 |
| eed07b2 | `hoarders` 102. A second run, with a probe in its agents, only measured and doesn't count | 1 | 2 | 4,778 | 1 |
| eed07b2 | the soak, seed 3, with one whole restart | 1, of 30 minutes | 60 | 68,336 | 0 |
| 6a4e581, the final library | `everything`, 11, at a load of 24 to 61 | 61 | 748 | not counted | 0 |

A launch counts as one fault. A result is one rank's, and a commit counts as one.

**The verifiers can fail.** After each run that passes, the further workloads forge its record in several ways, such as a bit, a member, a state, an exit code or a wait,
and the run fails unless each is noticed. And before the fixes, four of them found the bugs that they were written for: see [the failed runs](#every-failed-run).

## Verdicts

**71 held, 52 are broken, and 6 were not checked.** A promise is *broken* if a [known issue](../../README.md#known-issues) breaks it, even though most of those
need something that no workload does. An issue for CUDA counts until its fix has run on a GPU. A promise *held* if no known issue and no record broke it, and some record could
have. That says nothing of the parts in the last column. One that was *not checked* has only direct tests.

When an issue is fixed, take it out of the third column. If that leaves none, the promise held if the fourth column names a record, and otherwise was not checked.
"The families" are the seeds of `python -m testing.checks`, and [its README](../../testing/checks/README.md) has all the names.

| promise | verdict | broken by | held in the records of | not covered |
|---|---|---|---|---|
| P1 | held | | every workload | |
| P2 | **broken** | [two launches at once](../bugs/fixed/one-command-launched-twice-at-once.md), [a launch that looks like a repair](../bugs/fixed/second-launch-looks-like-a-repair.md) | every workload; `launches` has two different commands at once and in turn, and relaunches | |
| P3 | held | | every workload | |
| P4 | held | | the families, `callers`, `compiled`, `backend` | |
| P5 | held | | every workload | |
| P6 | **broken** | [CUDA: a stuck stream](../bugs/open/stuck-stream-outlasts-the-timeout.md) | the families, within 5 s more; `compiled`, `partings` and `backend`, within 3 s more | the half second itself |
| P7 | held | | the families; `firewalls` pauses a host for 31 s | a subgroup of a plain job, which never takes a rank back |
| P8 | held | | the families | two hosts, which can't lose one |
| P9 | held | | the families, which kill any host | every order of arrival; counts of messages |
| P10 | **broken** | [probes of the seeds](../bugs/fixed/most-hosts-turn-to-one-after-faults.md) | `paced`, for start-up and view changes at 1,000 ranks, in a transactional job | a plain job of that size since the fixes; counts of messages, which only the simulator makes |
| P11 | **broken** | [a very slow NIC](../bugs/fixed/very-slow-nic-is-taken-for-silent.md) | the families, `terrain` | times |
| P12 | **broken** | [a firewall without replacements](../bugs/fixed/firewall-ends-a-job-without-replacements.md), [a proxy](../bugs/open/lost-large-packets-behind-a-proxy.md), [replacements that look like a relaunch](../bugs/open/replacements-look-like-a-relaunch.md) | the families, `firewalls` | |
| P13 | held | | the families | |
| P14 | held | | the families, `compiled`, `backend` | |
| P15 | held | | `compiled` | barriers of subgroups |
| P16 | held | | `exchanges`, `messages`, `callers` | |
| P17 | held | | `flood`, `callers`, `forgetful` | |
| P18 | **broken** | [CUDA: late arguments](../bugs/open/arguments-are-read-late.md) | the families from 1500, `callers`, `compiled` | |
| P19 | held | | the families from 3000, `compiled`, `hoarders` | after `close` |
| P20 | held | | `flood`, `mesh`, `callers`, `compiled` | |
| P21 | held | | `callers` | a child that outlives its parent |
| P22 | held | | the families, `callers`, `compiled`, `hoarders` | |
| P23 | **broken** | [a thread that trains](../bugs/fixed/the-search-for-strays-races-with-a-thread.md) | the families, `partings`; every workload looks for panics | |
| P24 | held | | the families, `compiled` (`Incomplete`), `hoarders` (`OutOfMemory`) | `Mismatch` in a plain job |
| P25 | held | | the families from 3000, `compiled` | differing types, roots and splits |
| P26 | held | | `partings`; `compiled`, that none comes early | transactional jobs' choice of kind |
| P27 | **broken** | [a close that seems to fail](../bugs/fixed/close-that-seems-to-fail-is-heard-late.md) | `partings`, within 3 s more | a new process that takes the rank |
| P28 | held | | the families, `callers`, `compiled` | |
| P29 | held | | `compiled` | any bad argument but a null pointer |
| P30 | **broken** | [the extra wait](../bugs/fixed/extra-wait-delays-a-loop.md) | the families from 1500, `voters` | how soon a wait ends |
| P31 | held | | the families, `firewalls` | |
| P32 | held | | the families, `callers` | |
| P33 | **broken** | [a proxy](../bugs/open/lost-large-packets-behind-a-proxy.md) | the families, `firewalls` | |
| P34 | **broken** | [a very slow NIC](../bugs/fixed/very-slow-nic-is-taken-for-silent.md) | the families, `firewalls`, `intruders` | everyone late together |
| P35 | held | | the families, `detour`, `firewalls` | over 32 hosts |
| P36 | **broken** | [a long firewall](../bugs/fixed/long-firewall-loses-the-state.md), [a firewall without replacements](../bugs/fixed/firewall-ends-a-job-without-replacements.md), [replacements that look like a relaunch](../bugs/open/replacements-look-like-a-relaunch.md), [a split that looks like a lost job](../bugs/fixed/a-split-that-looks-like-a-lost-job.md), [a trial that is passed too soon](../bugs/fixed/a-spare-passes-its-trial-before-it-hears-of-others.md) | the families, `watchers` | |
| P37 | **broken** | [replacements that look like a relaunch](../bugs/open/replacements-look-like-a-relaunch.md) | the families, `rolling` | |
| P38 | held | | a frozen host that wakes beside its replacement | other strays |
| P39 | held | | the plain families, `callers`, `compiled` | |
| P40 | held | | the families, `compiled` | |
| P41 | **broken** | [a very slow NIC](../bugs/fixed/very-slow-nic-is-taken-for-silent.md) | `slowdown` | whether a slow host is left out is only reported |
| P42 | held | | `subgroups` | |
| P43 | **broken** | [an unannounced finish](../bugs/fixed/unannounced-finish-stops-the-rest.md) | `partings`, `watchers`, `launches` | |
| P44 | held | | `endings`, `emptied` | the death of every agent of a plain job |
| P45 | **broken** | [two launches at once](../bugs/fixed/one-command-launched-twice-at-once.md), [a launch that looks like a repair](../bugs/fixed/second-launch-looks-like-a-repair.md) | `launches`, `encore`, `intruders` | |
| P46 | held | | every workload's start | faults during the first start; ranks that never come |
| P47 | held | | `partings` (settings, one rank twice), `intruders` (token, `encrypt`) | versions |
| P48 | held | | the families, which kill the rank that started an agent | an agent that can't start |
| P49 | held | | `few`, `leaving`, `callers` | |
| P50 | **broken** | [failing long after a close](../bugs/fixed/failing-long-after-a-close-ends-the-job.md) | `encore`, `callers` | |
| P51 | **broken** | [replacements that look like a relaunch](../bugs/open/replacements-look-like-a-relaunch.md) | `launches`, within 10 s; `firewalls` | SIGTERM to an agent |
| P52 | **broken** | [a script within a script](../bugs/open/inner-script-doubles-a-signal.md) | `launches`, the soak | which code a failure has |
| P53 | **broken** | [a late update](../bugs/fixed/late-update-reads-what-no-snapshot-covers.md) | the transactional families, `voters`, `compiled` | |
| P54 | held | | the transactional families, `callers`, `compiled` | |
| P55 | **broken** | [a late update](../bugs/fixed/late-update-reads-what-no-snapshot-covers.md), [the extra wait](../bugs/fixed/extra-wait-delays-a-loop.md) | the transactional families, `voters`, `compiled` | |
| P56 | held | | the transactional families | |
| P57 | **broken** | [an uncaught abort](../bugs/fixed/own-call-in-a-loop-kills-survivors.md), [CUDA: DTensor's seed](../bugs/open/dtensor-seed-blocks-comebacks.md), [CUDA: `SyncBatchNorm`](../bugs/open/sync-batch-norm-kills-survivors.md), [a heal in a registered method](../bugs/fixed/a-heal-after-a-break-spoils-a-registered-method.md), [a late update's error](../bugs/fixed/a-late-updates-error-misses-the-loops-try.md), [a return after a break](../bugs/fixed/a-rank-that-returns-after-a-break-stalls-the-job.md), [a replacement in a handler](../bugs/fixed/a-replacement-fails-in-a-handler.md), [an outsider's wait](../bugs/open/an-outsiders-wait-aborts-an-attempt.md) | `ambush`, `sharded`, `habits` | |
| P58 | held | | `sharded`, `endings` | |
| P59 | **broken** | [a late update](../bugs/fixed/late-update-reads-what-no-snapshot-covers.md), [a freed vote](../bugs/fixed/freed-vote-commits-all-the-same.md) | the transactional families, `voters`, `compiled` | |
| P60 | **broken** | [a late update](../bugs/fixed/late-update-reads-what-no-snapshot-covers.md), [a long firewall](../bugs/fixed/long-firewall-loses-the-state.md), [failing long after a close](../bugs/fixed/failing-long-after-a-close-ends-the-job.md), [a freed vote](../bugs/fixed/freed-vote-commits-all-the-same.md), [a split that looks like a lost job](../bugs/fixed/a-split-that-looks-like-a-lost-job.md), [a finish during a split](../bugs/fixed/a-job-that-finishes-during-a-split-runs-again.md) | `endings`, `firewalls`, `launches` | |
| P61 | **broken** | [a missed end](../bugs/fixed/launcher-that-missed-the-end-restarts-its-ranks.md) | `endings` | |
| P62 | held | | the families from 3000 | |
| P63 | **broken** | [a parted replica](../bugs/open/an-abort-parts-a-replicas-ranks.md) | `partnered` | Gloo or NCCL inside |
| P64 | **broken** | [a missed end](../bugs/fixed/launcher-that-missed-the-end-restarts-its-ranks.md), [failing long after a close](../bugs/fixed/failing-long-after-a-close-ends-the-job.md) | `launches`, the soak | |
| P65 | **broken** | [CUDA: late arguments](../bugs/open/arguments-are-read-late.md), [CUDA: descriptors](../bugs/open/staging-runs-out-of-descriptors.md), [CUDA: a capture](../bugs/open/capture-beside-a-call-fails-both.md) | `backend`: ten kinds of operation | other types and operations; frameworks |
| P66 | **broken** | [CUDA: a stuck stream](../bugs/open/stuck-stream-outlasts-the-timeout.md) | `backend` | Ctrl-C |
| P67 | held | | `backend` | `average_hook`; a sharded rank that is restarted alone |
| P68 | **broken** | [CUDA: early gradients](../bugs/open/gradients-are-read-too-early.md), [CUDA: a heal](../bugs/open/heal-replaces-the-optimizers-tensors.md), [CUDA: a replayed backward](../bugs/open/replayed-backward-trains-nothing.md), [a loop left by an exception](../bugs/fixed/a-failed-run-looks-like-a-second-try.md), [one rank's break](../bugs/fixed/one-ranks-break-is-taken-for-the-jobs.md), [a table outside the model](../bugs/fixed/only-a-tables-first-values-are-compared.md), [mistakes that look right](../bugs/fixed/some-mistakes-look-like-right-scripts.md) | `habits`, `checkpoints`, `pytorch` | tensor parallelism |
| P69 | **broken** | [a later `Replica`'s buffer](../bugs/fixed/a-later-replica-goes-back-without-a-buffer.md) | `checkpoints` | a writer that is always slower than `patience` |
| P70 | held | | `quorums`, within 3 s more | torchft's asynchronous quorums; a fault during `configure`, except by chance |
| P71 | **broken** | [CUDA: early gradients](../bugs/open/gradients-are-read-too-early.md), [CUDA: a heal](../bugs/open/heal-replaces-the-optimizers-tensors.md), [CUDA: DTensor's seed](../bugs/open/dtensor-seed-blocks-comebacks.md), [CUDA: `SyncBatchNorm`](../bugs/open/sync-batch-norm-kills-survivors.md), [CUDA: a replayed backward](../bugs/open/replayed-backward-trains-nothing.md), [CUDA: late arguments](../bugs/open/arguments-are-read-late.md), [CUDA: descriptors](../bugs/open/staging-runs-out-of-descriptors.md), [CUDA: a capture](../bugs/open/capture-beside-a-call-fails-both.md), [CUDA: a stuck stream](../bugs/open/stuck-stream-outlasts-the-timeout.md), [failing long after a close](../bugs/fixed/failing-long-after-a-close-ends-the-job.md), [a freed vote](../bugs/fixed/freed-vote-commits-all-the-same.md) | `compiled`, for C | CUDA, RDMA, and Rust's own interface |
| P72 | held | | `hoarders`, under a limit on addresses and a pretended one on memory | a real control group; transactional jobs |
| P73 | **broken** | [no `/proc`](../bugs/open/an-idle-rank-without-proc-keeps-freed-results.md), [an agent's heap](../bugs/fixed/idle-agent-keeps-its-freed-heap.md) | `hoarders` 102, that idle hosts free their results; `intruders`, that strangers don't make an agent grow | the 512 MiB, the 4 GiB, and a heal's memory |
| P74 | **broken** | [too many groups](../bugs/open/too-many-groups-stop-a-view-change.md) | | No workload reaches these limits |
| P75 | held | | `buckets`; `firewalls` and `hoarders` idle for 130 s | |
| P76 | held | | `intruders` | guessing the token offline |
| P77 | held | | `intruders` | a job without a token |
| P78 | held | | `firewalls`, `intruders` | |
| P79 | held | | `intruders` | nonces; whether the cryptography is sound |
| P80 | held | | `neighbours` | another user who has the token |
| P81 | held | | `intruders`: noise from a rank, and its writes to results | well-formed lies from a peer or a rank, which only the fuzzers tell |
| P82 | held | | `intruders`, for the metrics' port | a forged state |
| P83 | held | | `watchers`, within 3 s more | what a step waits for, but for missing ranks; that a healthy job prints nothing |
| P84 | held | | `starts`, with the real torchrun and Open MPI | Slurm and MPICH, which are only imitated; rival values of settings but the rank, the size and `max_missing` |
| P85 | held | | the families, `compiled` | the GIL |
| P86 | held | | the families, `callers` | which step a queued call's error names |
| P87 | held | | `leaks`, `starts` | whether the cryptography is sound; a lane after its first frame |
| P88 | **broken** | [a busy host](../bugs/open/a-busy-host-misses-a-slow-path.md) | `watchers`, 6.5 s after a fault began | slow paths; reports; whether a punctual rank is named |
| P89 | held | | `terrain` | the syntax of `DRIFTSUM_NICS`; a job without a token |
| P90 | held | | `firewalls`, `intruders` | |
| P91 | held | | the transactional families, within 5 s more | |
| P92 | held | | `partings`, within 3 s more | that a rank keeps its state |
| P93 | held | | the families, `callers`, `partnered` | |
| P94 | **broken** | [too many groups](../bugs/open/too-many-groups-stop-a-view-change.md) | `callers` | 65,000 groups |
| P95 | held | | `callers`, for forks | 7,000 arrays; that a kept result costs no more memory |
| P96 | held | | `forgetful` | transactional jobs; calls but `all_reduce` |
| P97 | held | | `duties`, with hundreds of moves of each kind | that a slice is completed once shows only in its bits |
| P98 | **broken** | [an early finish](../bugs/fixed/early-finish-with-no-commit-after-it.md), [a host that wakes alone](../bugs/fixed/a-host-that-wakes-alone-ends-a-plain-job.md), [a trial that is passed too soon](../bugs/fixed/a-spare-passes-its-trial-before-it-hears-of-others.md) | the soak | a spare in a minority |
| P99 | **broken** | [a cut-off launcher](../bugs/fixed/cut-off-launcher-gives-up-in-a-whole-restart.md), [a split that looks like a lost job](../bugs/fixed/a-split-that-looks-like-a-lost-job.md), [an early finish](../bugs/fixed/early-finish-with-no-commit-after-it.md) | `launches`, the soak | a cut-off majority |
| P100 | held | | `relapses` | the exact rate of the decay |
| P101 | held | | `starts` | torchrun on several nodes |
| P102 | held | | `starts`, within 3 s more | the other causes that the notice can name |
| P103 | held | | `habits` | optimizers but SGD and AdamW; other types |
| P104 | **broken** | [CUDA: a heal](../bugs/open/heal-replaces-the-optimizers-tensors.md) | `habits`, `checkpoints` | |
| P105 | **broken** | [a return after a break](../bugs/fixed/a-rank-that-returns-after-a-break-stalls-the-job.md), [a collective after a loop's early end](../bugs/fixed/no-collective-works-after-a-break.md), [a gather by hand](../bugs/fixed/a-gather-by-hand-after-a-break-is-undone.md) | `habits` | |
| P106 | held | | `habits`, `checkpoints` | |
| P107 | **broken** | [an uncaught abort](../bugs/fixed/own-call-in-a-loop-kills-survivors.md), [CUDA: `SyncBatchNorm`](../bugs/open/sync-batch-norm-kills-survivors.md), [mistakes that look right](../bugs/fixed/some-mistakes-look-like-right-scripts.md), [a table outside the model](../bugs/fixed/only-a-tables-first-values-are-compared.md) | | No workload makes these mistakes |
| P108 | held | | `divergers` | sharded models; the comparisons after a rank has come; which difference is the first, once it has spread to the weights |
| P109 | **broken** | [a parted replica](../bugs/open/an-abort-parts-a-replicas-ranks.md) | `partnered` | Gloo or NCCL inside; the launcher's restarts |
| P110 | held | | `titans`, with FSDP inside three replicas | the refusals; pipelines |
| P111 | not checked | | | No workload has the profiler |
| P112 | held | | `watchers` | NICs in use, or that lose packets; which cause a second is counted under |
| P113 | held | | `neighbours`, `relapses` | the Slurm recipe's token; datagrams with a right tag under another token |
| P114 | **broken** | [a heal in a registered method](../bugs/fixed/a-heal-after-a-break-spoils-a-registered-method.md), [a later `Replica`'s buffer](../bugs/fixed/a-later-replica-goes-back-without-a-buffer.md), [a return after a break](../bugs/fixed/a-rank-that-returns-after-a-break-stalls-the-job.md), [a replacement in a handler](../bugs/fixed/a-replacement-fails-in-a-handler.md), [a collective after a loop's early end](../bugs/fixed/no-collective-works-after-a-break.md), [a loop left by an exception](../bugs/fixed/a-failed-run-looks-like-a-second-try.md), [one rank's break](../bugs/fixed/one-ranks-break-is-taken-for-the-jobs.md), [a gather by hand](../bugs/fixed/a-gather-by-hand-after-a-break-is-undone.md) | `habits`, for loops in a row; [the gaps](#the-gaps-tried-once) | `break`, loads and several `Replica`s, since the fixes that followed 64d2354 |
| P115 | **broken** | [a very late rank](../bugs/fixed/a-very-late-rank-is-taken-for-a-deserter.md), [a partial save](../bugs/fixed/a-partial-save-beside-an-unseen-wait.md) | `checkpoints`, `titans` | saves by only some replicas, after `break` or after an error |
| P116 | not checked | | | No workload builds its replicas with different weights |
| P117 | not checked | | | No workload compares the generators across ranks |
| P118 | **broken** | [a refused callback](../bugs/open/callback-counts-differ-while-a-twin-is-pending.md) | `backend` | callbacks; a dropped `Work` |
| P119 | **broken** | [a checkpoint's count](../bugs/fixed/a-checkpoint-passes-for-the-loops-test.md), [the extra wait](../bugs/fixed/extra-wait-delays-a-loop.md), [a late update](../bugs/fixed/late-update-reads-what-no-snapshot-covers.md) | `voters` | a loop that ends by its count, or counts by its own state |
| P120 | not checked | | | No workload has such a state |
| P121 | **broken** | [two launches at once](../bugs/fixed/one-command-launched-twice-at-once.md), [a launch that looks like a repair](../bugs/fixed/second-launch-looks-like-a-repair.md) | `launches`, the gaps | |
| P122 | **broken** | [a script within a script](../bugs/open/inner-script-doubles-a-signal.md) | | No workload starts its ranks from a script |
| P123 | **broken** | [a finish during a split](../bugs/fixed/a-job-that-finishes-during-a-split-runs-again.md) | `launches`, the gaps | |
| P124 | **broken** | [failing long after a close](../bugs/fixed/failing-long-after-a-close-ends-the-job.md), [a close that seems to fail](../bugs/fixed/close-that-seems-to-fail-is-heard-late.md) | `launches` | Rust and C |
| P125 | **broken** | [an unannounced finish](../bugs/fixed/unannounced-finish-stops-the-rest.md) | `launches` | |
| P126 | **broken** | [a firewall without replacements](../bugs/fixed/firewall-ends-a-job-without-replacements.md), [a proxy](../bugs/open/lost-large-packets-behind-a-proxy.md) | `firewalls` | |
| P127 | not checked | | | No workload spoils a log or a terminal |
| P128 | held | | `relapses`, for datagrams | another user's executable; a job without a token |
| P129 | not checked | | | No workload has MPICH, which `starts` only imitates |

Four open bugs break no row as it is worded. Three refuse a right script: [a new layer](../bugs/fixed/a-new-layer-that-needs-no-averaging-is-refused.md), [a padded master weight](../bugs/fixed/a-padded-master-weight-that-is-clamped-is-refused.md)
and [an average in a narrow type](../bugs/fixed/an-average-in-a-narrow-type-is-refused.md). The fourth [costs a copy on PyTorch 2.11](../bugs/open/ddp-copies-its-buckets-on-the-oldest-pytorch.md).

P98 and P99 each have a new note of a conflict, which came with [the fix for splits](../bugs/fixed/spares-replace-the-side-that-trains.md). Both are costs, and both rows would be broken by them as they were first worded.
Under P98, a spare that won without the agents' quorum gives its place back to a host that returns, where that host used to become a spare.
Under P99, the loss of most working hosts at once is noticed only when the ranks' `timeout` runs out.

## The gaps, tried once

Scripts that were not kept tried some of the last column, on real processes. No sum and no weight was wrong.

| what | promises | runs | faults | found |
|---|---|---|---|---|
| a plain job whose ranks differ in type, size, root, splits or kind of call; bad arguments; borrowed results after `close`; children that outlive their parents; faults during the first start; everyone paused; SIGTERM to an agent | P19, P21, P24, P25, P29, P46, P51 | 10 | 231 | `init` may raise `AgentLost`, which errors.md now says |
| `Replica` with Gloo inside, under the launcher, with tensor parallelism or FSDP2, and RAdam or Adadelta, against one process | P63, P68, P103, P109 | 4 | 105 | nothing |
| random scripts of several loops and `Replica`s, with `break`, loads, frozen layers and a `GradScaler`, against an undisturbed run | P105, P114 | 40 | 620 | [no collective after `break`](../bugs/fixed/no-collective-works-after-a-break.md), in one run before any fault, since fixed in part. The others left that out |
| DDP with `average_hook`, and sums of seven types, while two of five ranks are lost | P65, P67 | 20 | 40 | nothing |
| random splits of working hosts and spares | P36, P60, P98, P99 | 10 | 116 | [a split loses the state](../bugs/fixed/spares-replace-the-side-that-trains.md), in five runs. It is fixed, but for [a side that takes the job for lost](../bugs/fixed/a-split-that-looks-like-a-lost-job.md). Three that avoided such splits passed |
| two hosts at a time that are cut off, lose only UDP or TCP, are paused, drained or killed | P98, P99 | 6 | 150 | one run failed, and the check was wrong: a spare that was cut off just after a peer's farewell gave up, as launchers.md says |
| stories of early finishes, second launches and failed final saves | P121, P123 | 56 | not counted | [a job is trained again](../bugs/fixed/spare-in-a-dead-hosts-place-trains-again.md), and [ranks aren't restarted](../bugs/fixed/early-finish-ends-its-hosts-restarts.md). Both are since fixed |

The reviews of f7d8a68 came with 141 scripts that show their bugs. On 64d2354, 126 found the behaviour right, and 14 need a GPU. The last [is itself at fault](../bugs/fixed/token-is-dropped-in-silence.md).
On eed07b2 the outcome was the same, and the 16 tests in `tests/frameworks/titan_replicas.py` and `under_torchft.py` passed.

## Where the load of a thousand ranks comes from

`thousand` once took the machine's load to 880. That was not repeated, so the cause is inferred from smaller runs. It is not the start: ranks are forked one at a time, from a process that has done the imports.
But each result wakes all ranks at once, a rank that waits wakes ten times a second, and an agent takes 1.5 to 2% of a core even with small steps.
Measured with 128 ranks and with 125 hosts, that comes to an estimated 5 to 7 cores for the whole job, and that run had 8, which it shared.
Once processors are short, every rank that has woken stands in their queue, and the load counts it. Without pacing, 128 ranks on one shared core added up to 26.

`paced` spreads the ranks' own work over 3 s. On 8 shared cores, 128 ranks then added 1 to 2 to the load, with one brief peak of 11. 125 hosts of one rank added 20 to 30, while they used about 2 cores.

## A stall that is left

In `firewalls` with seed 104, host 1 lost all incoming packets of over 1,200 bytes for 12 s. `max_missing` allowed going on, and `patience` was 2 s, but no step completed until the repair.
The bound is 8.5 s. Its connections to host 2 went through the check's proxy, which keeps TCP healthy, and that path was never called dead.

In 39 trials of that fault, steps went on after 2.4 to 7.7 s, and once after 9.8 s, again on a host behind the proxy. The likely cause is that such a lane ends only by the timer for lanes that make no progress,
which takes 5 s and doubles, and that the host is heard through it meanwhile. The bound was left as it is. Later, that timer was found to [stay doubled](../bugs/fixed/stall-timeout-stays-doubled.md), which is fixed. But seed 104 then still stalled for 10.4 s, so [this is open](../bugs/open/lost-large-packets-behind-a-proxy.md).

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
| `backend` 12 | 9b8249b | a wrong sum passed for a success | [a queued operation was left out](../bugs/fixed/queued-operation-is-left-out.md), since fixed |
| `flood` 2214 | 9b8249b | a rank died of "can't start new thread" | The check was wrong. As its namespace ended, the kernel refused a thread of the workload's. It now kills the ranks first |
| `hoarders` 100 (a draft), 101, 102 | 00ecaa5 | idle hosts kept 63 to 348 MiB | [idle ranks kept freed results](../bugs/fixed/idle-ranks-keep-freed-results.md), since fixed, but for [ranks without `/proc`](../bugs/open/an-idle-rank-without-proc-keeps-freed-results.md). Only 102 says whose memory it was, and the draft also counted the ranks' copies of their inputs |
| `watchers` 1, in a draft | 00ecaa5 | a repaired NIC was still named | The check was wrong. It froze the job 0.4 s after the repair, and a verdict changes only while data moves. It now waits for the verdict to go, and bounds that wait |
| `watchers` 0, in a draft | 00ecaa5 | the status of a stalled transactional job named no step | The check was wrong. No step is under way then, and the status said that too few replicas were present |
| `compiled` 5, in a draft | 00ecaa5 | the job never became whole | The check was wrong. A frozen host woke in time, its replacement was rightly refused, and the check then killed the one and didn't restart the other. It now does, as for ranks in Python |
| `thousand` 2 | just after 00ecaa5 | after a pause of 31 s, the job took 47 s to become whole, where the bound is 30. All sums were right | **Not settled.** The load reached 880 on 8 cores, and ranks' sleeps of 1 s took up to 9. Whether the library or other work made that load was not measured. One agent also exited as it started, which led to [a lost last message](../bugs/fixed/last-message-before-a-close-is-lost.md), since fixed |
| the soak, 72 | that of `everything`, 18 | it never ended, though the job was whole and training | The check was wrong. A place had gone back to its first host, so a rebooted spare had no move to print, and the check waited for that line. A second try failed at once on a stale build |
| `starts` 0, in a draft | 5b274b7 | a malformed `DRIFTSUM_TIMEOUT` was accepted; a second torchrun's workers didn't wait | The check was wrong twice. It also gave `timeout=`, which rightly won. And without a fixed port the second torchrun was another job, which rightly began at step 0 |
| `neighbours` 0, in two drafts | 5b274b7 | no rank started; the run never ended | The check was wrong. Its user could not run Python, and then it tried to kill itself along with a host |
| `quorums` 0, in a draft | 5b274b7 | the verifier missed a forged time | It had no bound for the paused rank itself. It now has, and that record passes |
| `paced` 2 | 729d001 | an agent had 82 sockets, where the bound is 49.5. All sums were right | **open**: [most hosts probe the seeds](../bugs/fixed/most-hosts-turn-to-one-after-faults.md). Seed 3 passed later, with other faults and no fix, which doesn't undo this |
| `titans` 28 | 502b15b | no rank trained, even in plain TorchTitan | The installation was wrong. TorchTitan can't start with `tokenizers` 1.0.1, which it gets unless the rest of `packaging/requirements-frameworks.txt` is installed too. With 0.23.3, that seed passed |
| `hoarders` 102 | eed07b2 | an idle agent kept 40 MiB of heap, where the bound is 32. All results were freed | **open**: [glibc keeps what the agent frees](../bugs/fixed/idle-agent-keeps-its-freed-heap.md) |
| seed 1341 of the families | eed07b2 | one attempt was aborted, though none of its ranks was lost. All sums and states were right | **open**: [an outsider's wait](../bugs/open/an-outsiders-wait-aborts-an-attempt.md) |
