# Tests that fail by chance

One run of CI failed on a correct system: three ranks under `mpirun` each called `print` with two arguments, which
unbuffered Python writes in four pieces, and the pieces mixed. So every test was read for luck of any kind, and the suites
were run again and again on 16 cores that others were loading, with the 9 workers that CI gives to 32.

## Found by reading

| luck | now |
|---|---|
| Lines in several writes: that test, one more whose ranks share a file with the agent's log, and the lab's own notes | one write each |
| The Rust tests asked the kernel for a port, let it go, and gave the number to an agent, while other tests opened thousands of connections. The Python tests drew from the range that `driftsum run` draws from too. | The port stays bound, without listening. With `SO_REUSEADDR` the agent can still listen there, and the kernel gives it to nobody else. |
| Any new release of ruff, mypy, PyTorch, clippy or cargo-deny could fail a commit that had not changed | `.ci/run` pins them. There is no `rust-toolchain.toml`, which would make every user download one version. |

Neither port race was ever seen to happen. Left as they are: the property tests draw new cases in each run (all but the one
with a count of its own passed 10,000 or more), and a dozen tests give `init` only the 2 to 5 s of the timeout that they are about.

That last point probably explains five `ConfigError`s that `test_waiting.py` once gave together on an overloaded machine.
Eight of its jobs have a timeout of 3 s, and an agent that did not answer in time was reported as a
`ConfigError`. The output was not kept, so this is not certain. It is a `Timeout` now, which a restart loop tries again.

## Found by running

| at loads of 20 to 90, while the code was changing | runs | with a failure |
|---|---|---|
| the Python suite | 6 | 1: the Rust example |
| its tests of status, C, pacing, examples, digits and the independent check | 2 | 1: the slow path |
| the Rust suite | 2 | 0 |
| its tests of real agents and of the command | 30 | 0 |
| its sums through a damaging proxy | 12 | 0 |

**The slow path went unnamed.** The verdict needed a queue 1.5 times the usual one, in six windows running. The slow
path queues for 9 ms whatever the load, but the usual queue grows from 3.9 ms to 4.8 and more as processors get short. I
logged every sample of 28 runs of `slow-path` and 18 of other scenarios, under load, and replayed rules on them. The table has
the longest run of suspect windows, where six make a verdict.

| the queue must be | slow path, worst run | the same, with 2, 4 and 8 ms added to all queues | any other path, at most |
|---|---|---|---|
| 1.5 times the usual | 7 | 3, 1, 0 | 1 |
| the same, both smoothed | 21 | 11, 4, 0 | 1 |
| **1.25 times** | 13 | 11, 11, 4 | 2 |
| the same, both smoothed | 27 | 27, 21, 12 | 7 |
| 1.1 times | 23 | 21, 21, 18 | 4 |

Smoothing was my first guess. The queue can't be left out either: by rate alone, the paths to a slow host run to 73.

**The Rust example failed** because it took the agent that an older build had left beside it. That test now names
the installed one.

## Ranks that are early or late

CI later failed because a replacement came sooner than it ever had on our busy machine. Running a test again only repeats the usual order, so we forced unusual ones. Three rules came of it.

- **After a kill, an attempt may be aborted.** Loop on `comm.committed`.
- **Entering an attempt waits for nobody.** A rank that is 30 ms late can miss an aborted attempt altogether. If a test counts attempts, or leaves with `break`, make a call of all ranks first. `Replica` now makes one itself.
- **A result may be older than the fault.** Only a call that was made after a repair shows that the job is whole.

| what was forced, with throw-away patches | Python tests that ran | what it found |
|---|---|---|
| `GATHER` in `membership/voter.rs` at 400 ms, so that views come late, and ranks forked with PyTorch loaded, so that replacements come at once | 973, all but those marked `alone` | only the tests of carried state, which CI had found |
| random pauses of up to 0.3 s at calls and returns inside each rank | about 780 | [a late rank misses the others' `break`](../bugs/fixed/a-late-rank-misses-the-break.md) |
| the first rank, or the last, 0.12 s late for entering each attempt | 209, twice | the same, every time |
| `SIGSTOP` for up to 0.3 s to random processes, and random ranks late for entering | 398 | nothing |
| launchers that start up to 4 s late, and pauses of up to 1 s inside their ranks | 67, and then stopped | nothing |

The Rust tests of the agent, the command and the client passed nine times, with `GATHER` at 0, 30 and 400 ms. Each of these runs draws only one order, so a race with a narrow window can still be there.
Tests that failed for lack of processors are in [the failed runs](failed-runs.md). Three others failed because of the patches themselves: a profiling hook took one's signal and slowed another's
imports past its timeout, and a forked rank inherited pytest's handler for errors at exit.

## Two tests that were too loose

**The C test** accepted any number of `FellBehind`s. Its members make steps without a pause, so they can really outrun a
newcomer, but only by the 4,096 steps of the history: each further rejoin must now land that far ahead. In a second run they
compute for 30 ms a step, and one rejoin must be enough.

**Late ranks** had to be named only on a quiet machine. Under load the test now works out the documented margin from the lab's
own record of when each rank called, and requires every rank that was twice that late. In five runs under load that was 4 to 15
ranks, of the 17 or 18 named. No rank above 0.81 margins went unnamed, so the factor of two leaves room.

## Mutations

`./x lint` checks that every patch still applies. CI also runs the nine of the model, which took 3.5 minutes on a busy machine,
and whose verdicts are certain. The simulator's are left out: each takes a build and up to all the seeds, and whether a seed
shows it changes with the protocol. The first such run of CI missed one: rows had been widened, which put the model's "two
rows" into one, and every test still passed.

## Fuzzing

Each on one core of a busy machine, at the lowest priority, with no sanitizer.

| target | minutes | inputs | found |
|---|---|---|---|
| `messages` | 5 | 5.3 million | nothing |
| `frames` | 5 | 2.2 million | nothing |
| `handshake` | 5 | 12.1 million | nothing |
| `local` | 5 | 7.6 million | nothing |
| `node`, as it was documented | 10 | 164,000 | nothing; its inputs had grown to only 38 bytes |
| `node`, with `-len_control=0 -max_len=1024` | about 110, in nine runs | 503,000 | the two below, in the first six runs |
| `node`, with comebacks and [forged letters](review.md#a-third-review) | about 40, in twelve runs | over 340,000 | an overflow, in two runs; nothing in the four after its fix |

- A peer could name a cut near 2^64, and counting on from it overflowed. Reports, changes and views with a cut above 2^62 are
  refused now.
- One input ran for over a minute in `shed`, which searched all slices for each one that it gave away. It ranks them once
  now. The simulator's figures for `slow-host` and `moving` are the same to the last digit.

A peer that held the token could also announce a huge step, and make a host spend a gigabyte and seconds on it. That has been
[bounded](../design/what-to-take-on-trust.md) since. `node` was still
finding new code at the end, so it deserves longer.

Later, with no finding: `node` ran for 2 processor-hours (1.3 million inputs), and the other four for 14 minutes each. That was before the
[fixes to membership and start-up](../bugs/fixed). After most of those, in a second build, `node` ran for 22 minutes and `handshake` for 11.

Then `messages`, `frames`, `handshake` and `local` ran for 55 minutes each at 00ecaa5, and all five for 58 minutes each at 116f3a8, built in another folder. Nothing was found.

## Mutations, fuzzers and fault families in CI

CI ran only the model's mutations, and a test that lacked namespaces or a package was skipped without a word. The aim was to run
everything, and to have no verdict depend on luck.

- **Mutations** took minutes each, one after another, because each ran the whole simulator suite. Now each patch names the test or seed that
  catches it, and they run side by side in copies that share one build of the dependencies. A seed goes stale with any change of timing, so a fixed search follows. A
  mutation that only one seed in thousands shows would be lost by chance, so those get a regression case: `undo-last-chance` was missed after an unrelated change, until it had one.
- **Fuzzers** with a fixed seed still took another path on every run, so a fault in the harness failed only some of them. There were three causes. libFuzzer learns from the bytes that a program compares, which include
  addresses. The agent reads how much memory is free. And `HashMap` has random keys. Without those, three runs of each reach exactly the same coverage.
- **Families** run real processes, so their timing can't be fixed. They judge no speed, and the other two run at the lowest priority.

On a busy 32-core machine, 40 mutations took 27 minutes of processor time from a cold start, the fuzzers 5 with their build, and the families 8, in under three minutes.
