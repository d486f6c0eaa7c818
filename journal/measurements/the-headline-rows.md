# The headline rows against 0.1.0

`python benchmarks/table.py shards:6 shards-moving fast:12 fast-moving:15 small`, three runs of each commit in turn, on an AMD EPYC of 32 cores.
Other tenants disturbed the first pair. Both commits gave the same digests.

| ms (floors) | 2e0c33d | 0f286a33 |
|---|---|---|
| `shards` | 1,002 (1.29), 948 (1.12), 929 (1.10) | 901 (1.11), 868 (1.05), 857 (1.06) |
| `shards-moving` | 393 (2.13), 242 (1.25), 228 (1.22) | 235 (1.21), 212 (1.15), 218 (1.17) |
| its worst step, in floors | 7.24, 2.31, 1.96 | 2.60, 1.56, 1.67 |
| `fast` | 263 (1.60), 214 (1.31), 215 (1.30) | 251 (1.50), 191 (1.14), 200 (1.19) |
| `fast-moving` | 218 (1.48), 196 (1.32), 194 (1.31) | 168 (1.13), 168 (1.14), 176 (1.19) |
| `small` | 0.51, 0.43, 0.46 | 0.58, 0.37, 0.52 |

## Again, beside Gloo

The same command on the same kind of machine (Zen 3), three rounds in turn. 9b73449c has the data path of 0f286a33. Both commits gave the same digests.

| ms (floors) | 2e0c33d | 9b73449c | Gloo |
|---|---|---|---|
| `shards` | 911 (1.105), 924 (1.089), 927 (1.091) | 880 (1.052), 862 (1.049), 869 (1.046) | 1,464, 1,437, 1,496 |
| `shards-moving` | 237 (1.241), 235 (1.195), 235 (1.212) | 218 (1.146), 206 (1.127), 222 (1.135) | not run |
| its worst step, in floors | 2.03, 1.94, 1.95 | 1.65, 1.51, 1.59 | |
| `fast` | 211 (1.275), 210 (1.262), 206 (1.241) | 190 (1.130), 190 (1.131), 191 (1.140) | 225, 217, 217 |
| `fast-moving` | 192 (1.301), 191 (1.295), 197 (1.333) | 170 (1.152), 166 (1.124), 172 (1.160) | 1,481, 1,487, 1,485 |
| `small` | 0.43, 0.46, 0.41 | 0.60, 0.41, 0.40 | |

`fast`'s 1.50 did not come back, so it was probably the other tenants. The aims of 1.12 for `shards-moving` and `fast-moving`, and of 1.06 for `fast`, are missed in every run.
Our first run of `small` was the slowest in both sittings, and we don't know why. Gloo took 1,211 ms in `fast-moving` [over 21 steps on another day](the-round-measured.md); these runs have 15.

Half an hour later, on a fresh machine of that kind with Open MPI:

| ms (floors) | 2e0c33d | 9b73449c | peers |
|---|---|---|---|
| `small` | 0.44, 0.46, 0.46 | 0.44, 0.47, 0.46 | Open MPI: 0.159, 0.125, 0.116 |
| `thousand-fast:6` | 1,088 (1.615) | 1,096 (1.621) | |
| `shards-moving` | | | Gloo: 7,142 |
| `shards` | | | Open MPI: 1,589; its ring: 1,778 |
| `fast` | | | Open MPI: 582; its ring: 552 |
| `fast-moving` | | | Open MPI: 2,022; its ring: 1,611 |

So [`thousand-fast`'s 2.13 against 1.52](../design/cost-of-a-frame.md) did not come back in this pair, though no fix was made in between. One pair doesn't show that the loss is gone.

## After the changes to reservations and pacing

The same command and kind of machine, in turn, with the same digests. No row has moved beyond its scatter.

| ms (floors) | ad576f47 | 0fc91a74 |
|---|---|---|
| `shards` | 843 (1.057), 864 (1.047), 870 (1.050) | 867 (1.048), 860 (1.047), 857 (1.053) |
| `shards-moving` | 213 (1.144), 217 (1.149), 220 (1.148) | 207 (1.142), 218 (1.146), 211 (1.162) |
| `fast` | 200 (1.193), 194 (1.157), 195 (1.165) | 191 (1.135), 193 (1.151), 198 (1.182) |
| `fast-moving` | 171 (1.153), 169 (1.141), 170 (1.147) | 167 (1.132), 167 (1.130), 171 (1.157) |
| `small` | 0.44, 0.40, 0.43 | 0.45, 0.42, 0.45 |
| `thousand-fast:6`; other tenants disturbed the first | 1,205 (1.773) | 1,087 (1.601) |

One run of `benchmarks/recovery.py` on ad576f47 came within 13% of [the later figures](../../docs/performance.md#recovery), except that `heal-many`'s ranks were back after 956 ms, against 1,161 and 1,184. That was not traced.
One of `benchmarks/hsdp.py` gave 1.26, 1.18 and 1.18 for the backend, and 1.28, 1.06 and 1.16 for `Replica`. Its summed steps were at most 10% shorter than the later ones, so most of the difference is in the step with no sums.

`benchmarks/compression.py` gave no figures. Its model mostly failed to load there, and when it did load, the gradients were not ready within the minute allowed.
