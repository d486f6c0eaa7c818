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
