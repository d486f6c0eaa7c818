# Fitting the simulator's processor time

## The defaults

The first fit, below, has each further core of a machine make every byte 11.5% dearer. That describes a virtual machine whose 32 processors are all busy with the lab's hosts. But it was also applied to
a host with 32 cores of its own, where it made a byte cost 3.6 s a GB, so that no number of cores could fill 200 Gbit/s. `shards-128` took 9.5 floors, and none of that said anything about the product.

On a virtual Xeon (model 207), a byte's cost was then measured directly, and **stayed the same from 4 to 14 cores.** The defaults now come from those measurements, with results that [land](../design/results-that-land.md), and with the ranks' passes included:

| measured | which gives |
|---|---|
| A pressed deciding thread needs 13 µs to send a frame and receive one, and 17 µs for a call of 14 such pairs. With their acks, a pair is up to four messages | 4 µs a message |
| 0.83 s for each GB sent on 8 hosts, where ranks hand over 0.57 GB for it. 0.95 s on 2 hosts, where they hand over 1 GB | 0.28 s a GB handed over, and 0.63 s a GB sent besides its messages |

That is three costs from three measurements, so it is no test of the model. **Nothing shows that a byte is as cheap on 32 cores as on 14,** and a thread that isn't pressed takes 30 µs a pair, since it batches less.
The gate's rows for the lab's scenarios, and three tests, keep the first fit's costs as `Machines::crowded`: they are the harder case.

On the EPYC whose 32 processors the lab's hosts share, contention is real: `open-4` costs its agents 0.68, 0.94 and 1.23 s a GB on 8, 16 and 32 processors, and takes 170, 128 and 94 ms (medians of three).
That machine has not been fitted again.

## The first fit

The simulator could charge agents for each message and each byte, but the costs were guesses. The aim was to predict, within 15%, lab runs that
they weren't fitted to. **Eight of twelve are within 15%, and the other four within 24%.**

`benchmarks/calibrate.py` confines each lab run to so many processors a host, and searches for the costs with the simulator in the loop. The lab's waits are the median
and range of three runs on a quiet VM of 32 AMD EPYC processors, with the data path of d39be21. [Raw figures](data/processor-time.csv): run, ms, and the agents' processor-seconds a GB.

| run, and cores a host | | lab, ms | simulated | error | agents taking no time |
|---|---|---|---|---|---|
| open-4 on 2 | fitted | 295 (288 to 313) | 324 | +10% | 13 |
| open-4 on 8 | fitted | 207 (189 to 207) | 206 | -0% | 13 |
| unshaped-shared on 4 | fitted | 346 (340 to 392) | 342 | -1% | 13 |
| open-4 ranks_per_host=4 replicas=4 buckets=80 bytes=400000 on 4 | fitted | 126 (118 to 132) | 117 | -7% | 4 |
| open-4 ranks_per_host=4 replicas=4 buckets=80 bytes=40000 on 4 | fitted | 42 (38 to 43) | 42 | -2% | 1 |
| fast on 8 | predicted | 243 (224 to 257) | 202 | -17% | 177 |
| fast on 2 | predicted | 341 (317 to 359) | 336 | -1% | 177 |
| fast-moving on 8 | predicted | 210 (207 to 233) | 169 | -19% | 158 |
| fast-shards on 8 | predicted | 1765 (1680 to 2193) | 1609 | -9% | 1371 |
| fast-shards ranks_per_host=4 rail_mbit=25000 on 4 | predicted | 800 (768 to 828) | 994 | +24% | 137 |
| shards on 2 | predicted | 1017 (993 to 1196) | 920 | -10% | 919 |
| shards rail_mbit=5000 on 2 | predicted | 646 (530 to 688) | 611 | -5% | 93 |
| shards-moving on 2 | predicted | 530 (479 to 570) | 442 | -17% | 404 |
| open-2 on 8 | predicted | 107 (102 to 113) | 92 | -14% | 6 |
| open-4 on 4 | predicted | 210 (204 to 212) | 241 | +15% | 13 |
| unshaped-shared on 8 | predicted | 297 (295 to 299) | 303 | +2% | 13 |
| rate-5000 on 8 | predicted | 407 (401 to 407) | 403 | -1% | 378 |

The costs: 10.2 µs a message, 0.69 s a GB on the wire, 0.172 s a GB handed over, and 11.5% more a byte for each further core of the machine.

### The first model failed

It had the first three costs only, and so expected twice the cores to halve the wait. Its best fit missed the fitted runs by up to 36%, and eight
of the twelve others by 20% or more. But `open-4` takes 295, 210 and 207 ms on 8, 16 and 32 processors in all, while the agents' own processor time for a GB
rises from 1.1 to 1.4 and 1.8 s. The cores share one memory, and probably are hardware threads in pairs. The fourth cost, as in Amdahl's law, describes that.

**I chose that term after seeing all seventeen runs.** No value was fitted to the twelve, but they are a weaker test than fresh runs would be.

### What is still wrong

- Three misses are too fast, on shaped links whose limit is near the processors'. The lab's shapers take processor time themselves, and
  the machine's other tenants delay threads. Neither is modelled. One run's own range is up to 30%.
- The miss that is too slow has large frames on 4 cores a host, as does `open-4` on 4. I did not find the cause.
- The whole cost of a message falls on the deciding thread. The fitted runs with small frames have only 4 cores a host, so they can't show how much of it workers take over.
- The contention is one VM's. A server with more memory channels will do better, and needs its own fit.
- With the first model's costs, simulated `open-2` on 8 cores fell from 55 ms a step to 540 ms and stayed there. The lab never did. A prediction can thus depend on how
  the congestion control takes the processors' delay.
- The fit has not been repeated since the congestion controller was replaced (8a6d6c2).
