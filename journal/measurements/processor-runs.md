# Log: the runs behind fast hosts and few processors

Every timed run for [busy-is-not-slow](../design/busy-is-not-slow.md) and [short-of-processors](../design/short-of-processors.md). Each sitting had a fresh VM of 32 AMD EPYC (Zen 3) processors, and
one build with temporary switches. All runs kept the five promises. `NAME:N` is `driftsum lab scenarios/NAME.toml --steps N`; `open-shards-*` and `fast-shards` also had `--set compute_ms=300`.
Figures are mean floors, but mean ms for `open-*`, `unshaped` and `small`.

## Sitting 1

The new scheduler with numbered acks (apart on lanes of three stripes or more), and a pause of an eighth of the queueing delay.

| scenario | runs |
|---|---|
| `open-2:10` | f7d8a68 98.6; as it is 73.3; acks on frames 78.4; window x 2 70.2; real-time 58.4; borrowed 64.2; bare TCP 31.7 |
| `fast:10` | f7d8a68 1.446; as it is 1.288; all acks apart 1.254; kernel's check 1.290 |
| `fast-moving:13` | as it is 1.408; kernel's check 1.382 |
| `shards-moving:12` | f7d8a68 1.386, 1.218; as it is 1.385, 1.341; no pause 1.214, 1.234; and no second rail for commits 1.218, 1.233; or the kernel's check 1.209, 1.208; or 64 ms 1.235, 1.232 |
| `open-shards-2:5` | f7d8a68 541; as it is 499; window x 2 455; real-time 457 |
| `open-shards-4:5` | as it is 1,363; kernel's check 1,126; 64 ms 1,226 |
| `thousand-fast:9` | no pause 1.676; as it is 1.476; kernel's check 1.500; pause x 2 1.450 |

## Sitting 2

With the kernel's check for NICs, the low bar for slow paths, huge pages for inputs, prefetching, stores past the cache, and a pause by bytes in flight.

| scenario | runs |
|---|---|
| `open-2:10` | as it is 75.9; small pages 74.5; no prefetch 74.4; window x 2 67.6; x 4 67.3; eager wake-ups 72.3; borrowed 66.2; and window x 2, eager 59.9; bare TCP 37.7 |
| `fast:10` | as it is 1.292; all acks apart 1.310; and no relays 1.263 |
| `fast-moving:16` | as it is 1.376; all acks apart 1.339; and no relays 1.347 |
| `fast-shards:7` | 1.203 |
| `open-shards-2:6` | f7d8a68 640; as it is 522; cached stores 526; small pages 498; no prefetch 505; window x 2 477; x 4 500; x 2, eager 500 |
| `open-shards-4:4` | as it is 1,686; no relays 1,245 |
| `unshaped:7` | f7d8a68 401; as it is 350 |
| `small` | f7d8a68 0.469; as it is 0.463 |
| `shards-moving:12` | as it is 1.347; pause x 2 1.679 |
| `thousand-fast:7` | as it is 1.657; pause by queueing delay 1.586; frames of 16 KiB 1.466; 24 KiB 1.504; small pages, no prefetch 1.766; huge results, pause x 2 1.682 |

## Sitting 3

About f90e39e. Up to 4% of the processors' time was stolen during the `fast` rows.

| scenario | runs |
|---|---|
| `open-2:10` | no growth 84.2; as it is 77.3; growth to 3 73.9; borrowed 61.4; and growth to 3 61.3; first frames x 4 76.0; bare TCP 31.7 |
| `fast:12` | no growth 1.316; as it is 1.362; all acks apart 1.336; first frames x 4 1.362 |
| `fast-moving:16` | no growth 1.580; as it is 1.471; all acks apart 1.401; and no growth 1.391 |
| `open-shards-2:6` | f7d8a68 713; no growth 545; as it is 513; borrowed 435 |
| `open-shards-4:4` | as it is 1,426; no growth 1,282 |
| `shards-moving:12` | as it is 1.264; no pause 1.262; pause by round trip 1.282; pause x 2 1.232 |
| `thousand-fast:7` | as it is 1.526; pause by round trip 1.544; pause x 2 1.473; rows of 8 1.520; and frames of 24 KiB 1.498 |

## Sitting 4

About 774bcc3. *One late rank* is one group of `shards`, of which one rank is 400 ms late.

| scenario | runs |
|---|---|
| one late rank:9 | f7d8a68 1.233; as it is 1.258; real-time 1.098; workers for small frames 1.261; links of half the rate 1.066 |
| `open-2:10` | as it is 72.7; no limit on glibc's heaps 72.0; borrowed 59.6; bare TCP 35.3 |
| `fast:12` | as it is 1.286, 1.295; no growth 1.278, 1.265; frames of 512 KiB 1.276 |
| `fast-moving:16` | as it is 1.336, 1.346; no growth 1.333, 1.360 |
| `fast-shards:7` | as it is 1.144; no growth 1.179 |
| `open-shards-4:5` | as it is 1,575; unsent bytes left out 1,279; no growth 1,252; both 1,197 |
| `shards:6` | as it is 1.083; no pause 1.090 |
| `shards-moving:12` | as it is 1.235; workers for small frames 1.552 |
| `thousand-fast` | 1.371, worst step 1.76 |

## Sitting 5

At 4f30ef9. Up to 3% of the processors' time was stolen. *LTO* is a build with fat link-time optimisation, which takes three times as long, and was not adopted.

| scenario | runs |
|---|---|
| `small` | f7d8a68 0.583; as it is 0.547; LTO 0.516 |
| `unshaped:7` | f7d8a68 414; as it is 369 |
| `open-shards-2:6` | f7d8a68 649; as it is 531, 491 |
| `fast-moving:16` | as it is 1.379; 5,000 frames a second 1.303, 1.320 |
| `shards-moving:10` | as it is 1.228; real-time agents 1.240; LTO 1.291 |
| `thousand-fast:9` | as it is 1.506; LTO 1.446; pause x 2 1.483; frames of 22 KiB 1.410; real-time agents 2.166 |
