# What to take on a peer's word

**The problem.** A host starts on a step at a peer's first frame, and took the step's size from that frame. The
[fuzzer](../checking/tests-and-chance.md#fuzzing) found that one small letter then costs a gigabyte of bookkeeping. In a test, 64 letters without
any payload had a host ask for 12.5 GiB of results, and each group could add as much. A host that catches up believed its donor
about a result's size in the same way, and listed every piece of it. It now counts them.

Mean waits over the floor, from `driftsum sim scenarios/NAME.toml`. The last column is the first four steps of `late-rank` with 2 GB
at 25 Gbit/s.

| a step that no rank here has called is opened | `healthy` | `moving` | `late-rank` | 2 GB |
|---|---|---|---|---|
| always, as before | 1.030 | 1.077 | 1.050 | 1.065 |
| never; its frames are kept until the call | 1.030 | 1.080 | 1.072 | |
| **up to 512 MiB in all, and beyond that once a 64th has come** | 1.030 | 1.077 | 1.050 | 1.068 |

Never opening is simpler, and costs less than I had guessed. But kept frames need a limit, a frame beyond it is lost for its
epoch, and an honest broadcast of 10 GB to a late host would reach it. With the last rule a 64th of the largest step fits within the
limit, so the step opens first. Below 512 MiB nothing changes: the three scenarios print the same figures to the last digit.

**The 512 MiB were never a limit,** though P73 came to say so, and an independent check of the data path saw 1,536 MiB (D9). The promise was corrected, and no limit was added:
beyond one, frames would be queued, which takes as much memory, or be lost. A true limit needs flow control between hosts.

Random seeds have only small steps, so they don't reach the rule. With "never" in its place, which keeps every early frame,
`driftsum sim --seeds 0..8000` passed.

**Not tried.** Making a slice's bookkeeping at its first frame: the choice of slices to give away looks at all of them, so that would
have changed the data path.

**What is left.** A peer that really sends gigabytes still makes a host hold them, and one that opens and voids steps over and over
keeps its processor busy.
