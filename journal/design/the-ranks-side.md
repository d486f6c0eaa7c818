# The ranks' side of the data path

**The problem.** A rank copies its input to shared memory and its result back, takes fresh pages for both, and is woken for each
step. We wanted to know how much of `small`, `unshaped`, `thousand-fast` and a slow first call that explains.

Times are from one series of runs on a 32-core virtual machine that ran nothing else, at `57d6de7`, which is before the new congestion
controller. Its processors did wait for their host: for 7% of their time in `small` and `unshaped`, 15% in the first calls, and 15 to 34% in
`thousand-fast`. The old commit was slower there than on other days (`small` 0.61 ms against 0.38; `thousand-fast` 3.3 floors against
1.65), so compare only within a row. Profiles are from a busy machine, and give shares of processor time.

## The bottlenecks, in the order in which we hit them

1. **Copying a result out after the commit**, on one thread. It now takes several, and a caller can borrow the result instead (`a05cfea`).
2. **Waking ranks for parts of a result.** A rank is now told only of parts that it can use, in blocks of sqrt(size x 64 KiB) instead of
   a 64th (`80e7ca2`). We did not time these two changes apart from the agent's.
3. **Fresh pages.** In 8 steps of `unshaped`, start-up included, the kernel spent 34% of all samples on clearing and handing out pages. The
   ranks' copies took 9%, and the sums 6%. See the next section.
4. **The agent's cost for a frame**, in `thousand-fast` cut down to 16 hosts. Agents and the lab took 60% of the samples, over half of that in
   the kernel. The ranks' copies took 6% and the local sum 6%, so no change to the ranks can reach that row's aim. In the sum, a model in C
   gained only 5 to 15% from prefetching, and we left it.
5. **The chain of messages**, in `small`. The ranks' Rust code has 3% of the samples, and no function of the agent has 1%. A step is six
   messages in turn, two of them to and from the rank. Open MPI has no agent and no commit. We expect that only a shorter protocol for tiny steps would help, and did not build one.

## The first call

`python benchmarks/calls.py first grown`: 280 MB on 4 hosts of 4 x 5 Gbit/s, in ms, one run each.

| | shared array: first | later | then an ordinary one: first | later | sizes that never repeat |
|---|---|---|---|---|---|
| as the job's first call | 410 | 218 | 399 | 223 | 220 |
| after calls of 14 MB | 336 | 221 | 428 | 223 | 226 |
| the same, claiming huge pages for the copy | 326 | 222 | 426 | 216 | 218 |
| **the same, claiming all of the copy before the call** | 344 | 225 | 394 | 223 | 222 |

Sizes that never repeat keep their speed. **A first call misses its aim of 1.3 later ones: it takes 1.5 to 1.9.** The cost is paid once for the
largest size so far, by the agent for its result and by the rank for its copy. We guessed that a second thread, claiming the copy's pages while
the first bytes leave, would hide the rank's part. That is the first three rows (`80e7ca2`). It gained nothing, so we removed it.

## Memory

With 280 MB in flight as 1, 80 or 1,000 calls, a rank adds nothing to shared arrays, and 302 to 319 MB to ordinary ones (`calls.py memory`).

We believed that checking what a cgroup has left was enough. Under a real limit (`./x memory`), four ranks each saw room for an array, and the
kernel killed one. Reading the code showed a second hole: results that the agent has reserved but not written look free to a rank.

| option | why not |
|---|---|
| a rank takes at most half of what is left | several ranks together still take it all |
| a rank assumes that the host's others ask for as much | refuses the last of them what would fit |
| the agent claims a result's pages when it reserves them | stops its loop, and calls could no longer take turns in the same pages |
| **a rank takes a 64th of what is left at a time, less what the agent says it has reserved** | chosen; all 18 cases pass |

## PyTorch

On the CPU, DDP's, FSDP2's and `Replica`'s buffers now come from shared memory. `python benchmarks/overlap.py ddp hsdp --iterations 10`,
4 hosts of 4 x 5 Gbit/s, seconds an iteration, one run each:

| | healthy | one NIC at a tenth |
|---|---|---|
| DDP, shared buffers | 0.240 | 0.250 |
| DDP, ordinary ones | 0.232 | 0.226 |
| DDP on Gloo, with a hook that splits buckets over the NICs | 0.270 | 0.717 |
| HSDP, shared buffers | 0.969 | 0.959 |
| HSDP, ordinary ones | 0.955 | 1.034 |
| `hsdp-tp` on one host of 8 ranks | 0.877 | |

Sharing gains no time here, probably since a worker thread made the copy while backward went on. We keep it because it spares that copy's memory.
Both of Gloo's HSDP runs were cut off by our limit of 50 s on a command, so HSDP has no comparison. Results are still copied, and not
borrowed: PyTorch writes to its gradients, and a borrowed result is read-only.

## Against `3be353e`

Mean wait in ms, every run: `python benchmarks/table.py -n 3 -l mpi -l OLD/.venv/bin/python -l driftsum small unshaped:8`, and `thousand-fast:10`.
All answers were right, and old and new gave the same bits.

| | `3be353e` | now | Open MPI | worst of ours | aim |
|---|---|---|---|---|---|
| `small` | 0.82, 0.61, 0.53 | 0.76, 0.58, 0.49 | 0.16, 0.16, 0.14 | 4.8 x Open MPI's | 2.5: **missed** |
| `unshaped`, 8 steps | 501, 419, 404 | 384, 382, 355 | 635, 655, 624 | 0.60 of Open MPI's | 0.40: **missed** |
| `thousand-fast`, 10 steps | 2,041 (one run: 3.34 floors) | 1,416, 1,192, 1,415 | | 2.28 floors (best 1.79) | 1.35: **missed** |

`small` is unchanged within its noise. `unshaped` gained about a tenth, and `thousand-fast` about a third against one noisy run.
