# On separate machines

Up to 128 VMs of 2 cores, each capped at 200 Mbit/s each way, MTU 60,000, least round trip about 2 ms. **Their traffic
goes through tunnels that run on the VMs' own cores**, so it is slower and burstier than a real network's; speeds vary
between runs, and processors by up to a factor of 2. Clocks agree within tens of milliseconds. Over a run, processors
were 15 to 50% busy on average, and 65% on the busiest VM.

```sh
# On every host, with the same token. Start-up: --steps 1 --bytes 4KiB --compute 0s. Late ranks: --late-chance, --late-by.
DRIFTSUM_TOKEN=... driftsum run -n 16 --hostfile hosts -- driftsum bench --steps 5 --compute 1s > $(hostname).log
./gloo_steps $INDEX 5 33554432 1000 $(cat hosts) > $(hostname).log    # Gloo instead: benchmarks/gloo_steps.cc
python benchmarks/waits.py --mbit 200 *.log                           # with the logs in one place
```

Steps are 32 MiB, the first is not timed, and runs are short: 1 to 4 timed steps, unless said otherwise. Every rank checks
every element of every answer against the reported members. **None was wrong in any run, and no two ranks reported
different members.** The figures are from ec05c96. Gloo is Debian's, of May 2022, with one rank a host. Open MPI was not
run, because these VMs allow no remote shell.

## Healthy

Mean wait in seconds, and over the floor. Raw figures: [separate-machines.csv](../docs/data/separate-machines.csv).

| hosts x ranks | floor | worst of three runs | the other two | `baseline`, one run | Gloo, one run |
|---|---|---|---|---|---|
| 8 x 16 | 2.32 | 2.67, **1.15** | 1.15, 1.15 | 2.89, 1.24 | 2.49 |
| 16 x 16 | 2.49 | 2.78, **1.12** | 1.11, 1.12 | 3.96, 1.59 | 2.76 |
| 32 x 16 | 2.54 | 2.97, **1.17** | 1.15, 1.14 | 3.57, 1.40 | 2.80 |
| 64 x 16 | 2.54 | 3.23, **1.27** | 1.22, 1.25 | 4.37, 1.72 | 3.72 |
| 128 x 8 | 2.55 | 3.44, **1.35** | 1.27, 1.26 | 4.54, 1.78 | not run |
| 8 x 16, MTU 1,500, one run | 2.33 | 3.03, 1.30 | | not run | 3.17 |

Gloo is as fast or faster up to 32 hosts. At 64 an earlier run of it, on the same VMs, took 3.09 s, so that is no clear
win either. Its ranks return, and so call again, at scattered times, which lowers its floor: compare seconds.

**Start-up** of 1,024 ranks on 128 hosts, from the last launcher's start to the first step's last return: 0.39, 0.32, 0.34 s.

## Faults, on 64 hosts x 16 ranks, one run each

| | wait | over the floor | `baseline` |
|---|---|---|---|
| 0.3% of ranks 3 s late, others each step | 2.42 | 1.37 | 2.78, 1.58 |
| 5% of ranks 3 s late | 2.92 | 1.48 | not run |
| round trips 20 ms longer, and 1% loss | 4.50 | 1.93 | 4.83, 1.95 (other VMs) |
| one host at 20 Mbit/s | 20.6 (first step), 17.1, **over 20.6** | 1.53, 1.27, over 1.5 | 49.5 (first step) |

The slow host's third step had not ended when the run's limit of 62 s did, so a stall there is not ruled out. Its agent
kept calling paths dead, and recovered seconds later; the run had 2,034 TCP timeouts. Gloo's run with loss did not end
within its limit. A first try at 128 hosts never started, because I launched 8 of them two minutes before the rest.

**Power loss and a partition**, in one run of 11 steps with `DRIFTSUM_MAX_MISSING=64`. One host lost power 2.6 s into a
step, and its peers got resets. Its 16 ranks were out half a second later, and the step took 6.2 s where 3.1 is usual. Started
again after 6 s, they were in the next step's sum. Then three hosts were cut off for 18 s. That step took 14.5 s, of which
10 are `patience`. The three returned nothing until the network healed, then got the two steps that they had missed, marked
as not including them, and were in the next. An earlier run, before the change below, went alike (14.8 s).

## What real round trips showed: windows were too small

At first healthy runs took 1.30, 1.17, 1.14 and 1.33 floors on 8, 16, 32 and 64 hosts, and a later commit 1.49 on 64.
Hosts sent unequal amounts, so I suspected that duties moved needlessly. That was wrong. One run each:

| | 8 hosts | 64 hosts | 8 hosts with delay and loss |
|---|---|---|---|
| as it was | 1.33, 1.29 | 1.49 | 1.79 |
| no moving of duties; no speeds; no slow paths | 1.28; 1.35; 1.30 | | 1.70 with none of them |
| lanes aim at 7, 10, 16 ms more delay | 1.19, 1.17, 1.18 | -, 1.34, 1.28 | -, -, 1.48 |
| allowance x 2, x 3, x 4 | 1.13, 1.13, 1.12 | -, 1.23, 1.14 | -, 1.44, - (x 9: 1.31) |

A window was the least round trip's worth plus at most 192 KiB a NIC, and these paths evidently take several times their
least under load. But four allowances made the simulated `rtt-20` overflow its queues (1.28 to 1.66), and a slow host among 8
went from 1.03 to 1.10. So `Lane::cushion_bytes` adds up to three allowances as the bare round trip grows from 0.5 to
1.5 ms, less what the path already holds, and fades as the lane queues. Simulated, `rtt-20` is 1.27, and the means of
`healthy`, `moving`, `late-rank`, `slow-host` and `slow-path` moved by at most 0.003 (`slow-path`'s worst step from 1.14 to 1.18).
The slow host among 8 still pays: 1.08. Five allowances gave 1.10 against 1.17 on 48 hosts, but 1.12 with the slow host.

The constants were chosen on this one network. A window that probes for the rate would need none, and is what to try next.
