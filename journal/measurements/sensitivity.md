# How much each constant matters

## The constants

They are in [tuning.rs](../../crates/protocol/src/tuning.rs), with their reasons. `python benchmarks/sensitivity.py` halves and doubles each, and
simulates 17 scenarios. The table gives what that adds to the wait, in floors: the mean, and the worst scenario if that is more than noise.
It was recorded in commit 60df841, before the constants that the table lacks were added; the journal has the trials of those.

| constant | value | halved | doubled |
|---|---|---|---|
| `RTT_HEADROOM` | 1.25 | +0.135, +1.86 in `rtt-20` | +0.040, +0.62 in `rtt-20` |
| `BASE_RTT_WINDOW` | 20 s | +0.000 | +0.000 |
| `QUEUED_SHARE` | 1/32 | +0.000, +0.08 in `rtt-20` | +0.019, +0.29 in `shards-128` |
| `FEW_FRAMES` | 4 | +0.001 | -0.004 |
| `WORKER_BYTES` | 64 KiB | not run | not run |
| `QUEUE_TIME` | 3 ms | -0.002 | +0.006 |
| `QUEUE_RTTS` | 16 | -0.002 | +0.002 |
| `QUEUE_BYTES` | 192 KiB | -0.003 | -0.003 |
| `FRAME_TIME` | 1 ms | +0.007, +0.14 in `lossy` | +0.002, +0.11 in `lossy` |
| `FRAMES_A_SECOND` | 5,000 (measured at 10,000) | +0.000 | +0.000 |
| `MIN_FRAME_BYTES` | 8 KiB | -0.003 | +0.000 |
| `MAX_FRAME_BYTES` | 512 KiB | +0.001 | -0.002 |
| `ALL_LANES_BYTES` | 16 MiB | +0.010, +0.23 in `shards-128` | +0.005, +0.09 in `ranks-256` |
| `LATE` | 2 | +0.005 | +0.003 |
| `STALLED_RTTS` | 16 | +0.017, +0.10 in `shards-128` | -0.003 |
| `MIN_PROBE_TIMEOUT` | 10 ms | +0.002 | +0.006, +0.11 in `lossy` |
| `SLOW_PATH` | 3 | +0.023, +0.22 in `slow-host` | +0.010, +0.14 in `slow-path` |
| `PATH_MEMORY` | 1 s | +0.000 | +0.000 |
| `SAMPLE_FRAMES` | 64 | +0.001 | -0.005 |
| `PEAK_DECAY` | 1/2,048 | +0.003 | +0.000 |
| `SPEED_MEMORY` | 5 s | +0.000 | -0.001 |
| `SPEED_TOLERANCE` | 0.07 (measured at 0.1) | -0.003 | +0.005 |
| `ESTIMATES_PER_RTT` | 4 | -0.009 | +0.002 |
| `MAX_ESTIMATE_GAP` | 20 ms | -0.003 | +0.000 |
| `CANDIDATES` | 3 | +0.015, +0.21 in `shards-128` | +0.000 |

Means under 0.01 are noise, so most constants sit on a plateau. But simulated agents take no time here, which hides what small frames and windows cost.
In the lab, twice the `FRAME_TIME` takes `thousand-fast` from 1.85 to 1.62, and `slow-path` from 1.19 to 1.30. Without `WORKER_BYTES`, `open-2` loses nearly half its speed.

Not counted here are four factors of two or four inside formulas (the RTT's average and its restart, the halving after idle, a slow
path's hysteresis), three constants that follow from the protocol or round a figure, the timeouts for dead paths and redialling, and bounds on memory and work.
