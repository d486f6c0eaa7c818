# What limits one large call, and what one of a megabyte?

**No one thread limits the large call.** Without the rank's passes over memory it takes 46 ms, where bare TCP takes 39. The rank's three passes add 18 to 21 ms. The agent's
processor-seconds a GB never counted them. [Results in place](../design/results-in-place.md) have since removed two of them. A small call is a chain of wake-ups, and the loop now keeps it to itself.

## The problem, and the method

`open-2` took 66 to 78 ms, although [an agent's byte had become a third cheaper](../design/cost-of-a-byte.md), and it seemed to use only 4 of 9 cores.

[The patch](the-serial-limit.patch), for 4b4bf48, adds a timeline, the switches named below, and `benchmarks/timeline.py`. Variants take turns *within one job*, which shows gaps of 3 ms.
All hosts share 18 cores of a virtual EPYC (Zen 3). A figure is one job's median of 8 to 12 rounds. Compare only within a column.

## 280 MB on 2 hosts

| ms, in two jobs | the call | until the commit | after it | the rank's processor time | the workers' |
|---|---|---|---|---|---|
| bare TCP (jobs of its own) | 39, 40 | | | | |
| the rank reads nothing (`borrow,NOIN=1,NOOUT=1`) | **46, 47** | 45, 46 | 0 | 0 | 256, 255 |
| it checks a borrowed result | 54, 53 | 47, 44 | 7, 7 | 44, 49 | 256, 257 |
| and takes the input's CRCs: **borrowed, today** | 59, 60 | 51, 53 | 7, 7 | 71, 78 | 263, 272 |
| it only copies the result, and checks that copy | 58, 55 | 46, 44 | 11, 11 | 72, 75 | 257, 259 |
| and takes the input's CRCs: **as in an iteration** (`ONEPASS=1`) | 62, 61 | 50, 49 | 11, 11 | 105, 105 | 268, 268 |
| or checks parts early (`NOIN=1`) | 60, 61 | 47, 48 | 11, 11 | 104, 99 | 274, 273 |
| all three: **in place, today** | **64, 68** | 52, 55 | 11, 11 | 137, 135 | 290, 290 |
| the same without the timeline | 66, 67 | | | | |

So the input's CRCs cost 4 to 7 ms, the early check 2 to 7, and the copy after the commit 11, during which the network idles. The input is all handed over after 24 ms, so the agent
doesn't wait for it: the first two passes only compete with the agent. A host's 9 cores idle for 100 to 130 core-ms of about 600, so **four fifths of them are busy**, and not 4 of 9.

Memory bandwidth is the likely cause, though it wasn't measured by itself. With all 32 cores the call takes 60 ms, the copy still 10, and the call without the rank's passes 41.
In a disturbed job the copy took 20 ms on 4 threads, 16 on 8 and 15 on 16.

### What didn't cure it

| ms, in two more jobs | | the wrong guess |
|---|---|---|
| today | 68, 73 | |
| the rank doesn't wait for copying threads that start late (`CREW=1`) | 66, 72 | That 17 rounds of starting and joining threads starve the agent. Joins take 12 ms, but the rank stays ahead |
| it keeps those threads (`CREW=2`) | 65, 72 | the same |
| chunks of 64 MiB; with `CREW=1` | 68, 74; 67, 70 | the same |
| a worker passes over a task whose sum another is computing (`AVOID=1`) | 68, 71 | That such waits are why workers are off their cores for a quarter of their tasks. They are 6 to 10 ms of about 110 |
| a worker wakes for every task; with `AVOID=1` | 67, 71; 69, 70 | |
| the loop never asks for `TCP_INFO` (`INFO=0`) | 69, 69 | That sockets' locks hold the loop up. It runs for only 20 to 24 ms |
| 14 workers, and not 9 | 67, 73 | |
| `AVOID`, eager workers, `CREW=1` and large chunks; with `INFO=0` and pinned workers too | 70, 72; 70, 75 | |

- **The window is not too small.** Borrowed, without the input's CRCs, and a little disturbed: 92 ms at a quarter of it, 80 at half, 70 as it is and 82 at three times. Frames of 256 and 128 KiB gave 85 and 106.
  Pinned, polling or eager workers each gave 65.
- **Pacing a shared input's CRCs,** so that the agent might find the bytes in a cache: 71, 71 against 71, 70. With chunks of 4 MiB, 68, 68.
- Page faults were not counted.

### What is left

| option | gain | why it isn't in |
|---|---|---|
| Copy a shared array like an ordinary one (`STAGE=1`). The copy can restore it, so nothing is left for after the commit | 65, 66, 67, 64 against 64, 68, 71, 70. With `CREW=1`, 63, 62, 65, 66. On 32 cores, 55 against 60 | It takes the array's size again, and 21 MB lose: 19.6 ms against 16.3 |
| No early check | 2 to 7 ms | Every flip in a result would abort the rank, where P150 promises `AgentLost`. A flip after the early check does so already |
| Receive results straight into their place | not tried | Sums and stores take 135 of the workers' 290 ms here, and 80 in another sitting |

0.72 of bare TCP would be 54 ms. On this machine, even one pass by the rank uses that up.

## About 1 MB

Bare TCP itself gets only 7 to 10 Gbit/s for 1.3 MB on 4 hosts (2.1 and 1.5 ms, in two sittings). A sum has 12 frames a host, in two rounds, and then a commit. Each frame went from a worker to the loop and to a worker again.

| µs, within one job | with workers | all on the loop (`WORKERS=0`) |
|---|---|---|
| 1.3 MB on 4 hosts; in a slower sitting | 3,139; 4,960 | 2,303; 5,256 |
| 1.3 MB on 2, in that sitting | 3,800 | 3,223 |
| 2.6 MB on 2; on 4 (disturbed) | 2,054; 4,775 | 2,085; 5,353 |
| 5 MB on 2; on 4 (disturbed) | 5,130; 6,279 | 5,395; 8,705 |

Eager workers that poll for 500 µs do as well (2,351 against 3,139), but burn cores. `AVOID=1` and `INFO=0` gave 3,271 and 3,321. Against 4,960, frames of 64 and 128 KiB gave 6,141 and 4,479, and four times the window 4,367.

So [the loop bypasses its workers](../../crates/agent/src/workers/bypass.rs) while a host's open calls are small. At first the limit was 2 MiB. Four quiet runs in turn of `benchmarks/arrays.py all_reduce`, with ordinary arrays, in µs:

| | before | after |
|---|---|---|
| 2 hosts, 0.3 MB | 771, 858, 792, 799 | 370, 484, 663, 459 |
| 0.7 MB | 1,135, 1,453, 1,191, 1,238 | 664, 737, 892, 735 |
| 1.3 MB | 1,662, 1,722, 1,502, 1,796 | 955, 1,195, 1,470, 1,110 |
| 2 MB | 1,783, 1,889, 1,889, 1,952 | 1,627, 1,680, 2,129, 1,596 |
| **4 MB, worse** | 2,820, 2,768, 3,114, 2,792 | 3,875, 3,446, 3,617, 4,051 |
| 4 hosts, 0.3 MB | 1,114, 1,204, 1,303, 1,123 | 807, 736, 882, 941 |
| 0.7 MB | 1,816, 2,210, 1,841, 1,764 | 1,309, 1,087, 1,353, 1,651 |
| 1.3 MB | 2,084, 2,550, 2,356, 2,277 | 2,101, 1,875, 2,101, 2,411 |
| 2 MB, mostly worse | 3,004, 2,889, 2,965, 3,088 | 3,201, 2,190, 3,551, 3,831 |
| 4 MB | 5,049, 4,745, 4,707, 4,745 | 4,867, 4,837, 4,914, 4,592 |
| `open-4` with 1.3 MB, ms | 3.60, 3.50, 3.71, 3.70 | 3.50, 3.02, 3.56, 3.63 |
| its agents' processor-seconds a GB | 2.09, 1.91, 2.41, 2.28 | 1.30, 1.15, 1.35, 1.37 |
| `open-2`, ms | 70, 75, 79, 72 | 74, 74, 74, 72 |

The bits are the same. Because of the two worse rows, **the limit is now 1.5 MiB**. With that, in two runs in turn, in µs:

| | without the bypass | with it |
|---|---|---|
| 2 hosts: 1.3 MB | 1,607, 1,921 | 1,107, 1,103 |
| 2 MB, next in the same job | 1,845, 2,052 | 2,698, 2,410 |
| 4 MB, after that | 3,290, 3,083 | 3,349, 3,249 |
| 4 MB, in a job of its own | 2,829, 3,289 | 2,651, 3,170 |
| 4 hosts: 1.3 MB; 2 MB; 4 MB | 2,389, 2,247; 3,595, 3,153; 4,679, 4,434 | 1,850, 2,538; 4,043, 3,139; 5,004, 4,805 |

The loss has moved from 4 MB to 2 MB, and a job of one size doesn't have it. So it falls on a job's first calls that use stripes, which smaller calls used to warm.

Two more comparisons are left out, since other tenants disturbed them: a first job of 280 MB, whose calls took 258 to 328 ms, and three earlier pairs for the last table.
