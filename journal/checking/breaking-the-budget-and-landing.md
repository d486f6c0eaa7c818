# Do the budget, landing and the constant watch keep their promises on real processes?

Someone who wrote none of it tried to break the changes from 22c44a5d to 4f88a595. **No sum was wrong, no array was written after a failed wait, and no job hung.**
Two kinds of program that followed the older documents now fare worse. The machine had 32 cores and a load of 30 to 80, so no run here says anything about speed.

## What ran

Some paths need rates or shortages that this machine can't give. So most builds had switches that force a tiny budget, worker threads, a pause of up to 63 ms inside a landing, or slices of 1 MiB.
[A patch](breaking-the-budget-and-landing.patch) has those switches, the three new workloads and the reproducers. CI runs none of them.
Fourteen runs used 4f88a595. The others used 104c6d85 or a build just before it, where slices that are passed on didn't land yet.

| workload | what it aims at | runs | faults | results checked |
|---|---|---|---|---|
| `landers`, new | shared buckets of up to 10 MiB, with resets, kills and 495 timeouts. Arrays are overwritten at once, and watched. One run was encrypted | 11 | 236 | 37,161 |
| `lenders`, `buckets`, `gradients` | the same on slow links, under PyTorch, and with compression | 8 | 131 | 9,854 |
| `scarce`, new | sums and, in plain jobs, four other collectives. Six groups are called in different orders, behind late ranks. Hosts have as little as 170 MiB free, or a budget of 1 MiB | 11 | 138 | 56,036 |
| nine seeds of the families | a budget of 1 MiB and windows of 512 KiB, in all but one | 9 | 121 | 134,902 |
| `out_of_memory`, `late_sums` | `OutOfMemory` on all ranks or on none | 2 | 3 | 2,732 |
| `sleepers`, new | freezes and cuts of 0.5 to 3.6 s, and starved hosts, while most time goes to computing | 9 | 288 | 4,442 |
| `callers`, `forgetful`, `backend` | the client's new rules | 3 | 29 | 134,634 |

The agents logged 5,150 drops of leaves, 1,917 steps that were turned away, and 8,039 pauses inside a landing.

- **The watch.** A replica was left out 42 times, and each time one of its hosts had been silent for at least 2.3 s. The check fails if the faults are taken out of a record.
  But a control with `silence` at 0.4 s passed too: each of its six evictions lay beside a fault of over 2 s. So the check has never been seen to catch an early eviction.
- **The bound.** Six hosts summed 384 MiB each in four groups, with one rank 4 s late. With a budget of 32 MiB, the agents' private memory peaked at 84 to 130 MiB. With an ample one it peaked at 143 to 476.
- **The lab.** Eight rough seeds passed, three of them with sites. So did `sites-narrow` with no spare memory and windows of one slice, in 25 floors.
- **Borders.** In the simulator, a site of one host behind a narrow link takes 5 to 7% longer than on 22c44a5d: 1.72 floors for 1.61 among 48 hosts. A site of two takes 1.57 for 3.38. That is one seed each.
- **`driftsum timeline`** gave a clear error for a wrong token, no token, bad addresses and bad counts. It replaces control characters in a group's name, but printed U+202E, which reverses the text after it. That is fixed.

**One run failed, by its workload's fault.** In `scarce` 1, a host with too little memory refused the same call five times, and the job ended with `TooManyAborts`, as documented. It began anew three times, and the checker took the four
jobs for one. Judged one by one, they have no violation. Transactional seeds now have at least 330 MiB.

RDMA, GPUs, the plugin for NCCL and more than 16 real hosts in the lab were not tried. Slices of 1 MiB were forced, so the rule that chooses them was only read.

## What it found

| a program that | on 22c44a5d | now |
|---|---|---|
| sums a validation loss between iterations, doesn't catch `Incomplete`, and is pre-empted while another host is silent | resumes after all 20 commits | **resumes after 0**, its last checkpoint. With no silent host it keeps all 20 |
| makes a *blocking* PyTorch call on another tensor, after a `Work.wait(limit)` has run out | gets both sums | gets `ConfigError` |

Both follow from decisions that mend wrong results. At 4f88a595 the changelog had a step for the first, but didn't say that progress is lost without it. For the second it named only asynchronous calls.

**A wrong guess.** A view change asks whether an input has been written over, and only later ends the old landings. A worker that stored a slice in between would seem to cause a false `OutOfMemory`.
With that gap held open for 100 ms, four of four attempts committed with right sums. The client always gives the agent a *copy* as the input of an array that it lends, so no real rank's input is ever written over.
Whoever removes that copy must end the landings first.

## The second reading

| commits | verdict |
|---|---|
| c99b5755, dcbb3e0d, d271562a, b92325c1, abe69008 | Stricter, or only new checks. |
| 0564b424, 060ff0bc, 0534fe83 | As strict for the new rules. What went were the tests of withheld inputs, with that feature. |
| fbdeee60 | The same four mutations, by reading. They were not run. |
| 95102c05 | Every element is still checked. The state is now a digest of samples, which only a heal relies on. |
| 1a9cdc7f | The proof holds, and the plain floor is unchanged. A higher tight floor lowers ratios to it, so they can't be compared with older ones. |
| b37b2094 | Tests and the lab's rows keep their costs. Two charged rows fall from 7.5 and 9.5 floors to 1.7 and 1.3 **because the model changed**, which is no gain. |
| 4643d8ec | Stricter for late sums. **Narrower** for D9: its 512 MiB are now checked only under a limit of 8 GiB, as the budget grows with the host. |
| 5f3e6a1f | **Weaker**, with the promise. Tests in seven files now take the upgrade step or expect less, and none holds the first loss above. |
| df96b009 | **Weaker**: the workload was changed after a seed had failed, so no seed has tiny windows between far sites. The reason is sound, and the lab's run above finished. A deadline that grows with round trips would have kept those seeds. |
| 5c54df17, 67fe37d5 | Not marked for a second reader. Their unit tests follow the new rules, and are as strict. |

In the other commits, the lines that left tests and checkers were only skimmed, and the new models of networks in the lab and the simulator were not read.
