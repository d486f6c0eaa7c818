# One place for the harnesses, and what was not merged

**The problem.** Test code was in six places, and had three simulated networks and two namespace fabrics. The `driftsum`
command is also the agent on every production host, and it linked the lab and the simulator.

Everything but the tests themselves is now under `testing/`. `scenarios/` stayed where it was, since users' commands and
comparisons with old commits name it.

## A second executable

| option | verdict |
|---|---|
| a cargo feature that leaves the lab out | The wheel needs `driftsum lab`, so its agent would still contain the lab. |
| a separate agent executable | `run`, `bench` and `status` are production commands too, and each way of finding the agent would change. |
| `driftsum lab`, `sim` and `demo` exec `driftsum-testing` | Chosen. The commands, their help and their exit codes are as before. |

Only the last was built. `driftsum bench --bare-tcp` shares the lab's code, so it execs `driftsum-testing` too, which
must be copied along to any machine that runs it. `testing/cli/tests/separation.rs` fails if the command or a library
depends on anything under `testing/`.

## One simulated network

The simulator's network is now the crate `testing/net`. The fuzzer and the `frames` benchmark each had their own code
for dials, lanes and seed probes, and now share its `Loopback`. That has no model of links, because the fuzzer has to
choose what happens to each packet. Before and after the move and the renaming, 270 seeds gave the same counts of steps,
views and events, and four scenarios gave the same output.

**The membership tests keep their own network**, about 40 lines of `crates/protocol/tests/membership/world.rs`. We did
port them. They need lost, duplicated and reordered messages, which TCP would hide, so the port sent datagrams over the
simulator's links. All 42 tests passed at once. But a different generator makes the same seeds draw different runs, so
we applied 19 of the mutations of `membership/` to both versions. Both caught the same seven, and both missed ten, which
the simulator and the model are there to catch. Each caught one that the other missed, so we gave those two more seeds.

| mutation | seeds of 1,800 that fail, with their own network | with the shared one |
|---|---|---|
| none | 0 | 0 |
| `accept-below-promise` | 2 | 5 |
| `propose-without-promises` | 11 | 0 |

Eleven against none is hardly chance, and we did not find the reason: by reading, the rates of loss, duplication and
jitter were the same. No check may get weaker, so the port was dropped. My wrong guess was that equal distributions
would be enough.

The comparison also showed that the scale test [fails at 4,096 hosts](failed-runs.md), on either network.

## Two namespace fabrics remain

The lab builds its cluster once, from a scenario, with an MTU of 9,000, and drops packets in the switch. The independent
check's `cluster.py` adds, unplugs and replaces machines during a run, keeps an MTU of 1,500, and drops packets in the
hosts. To share the lab's, it would need a server that takes such commands, which we expect to be longer than those 112
lines. Every family of faults would then run under other conditions, just before the last audit, and the check would
lose its independence from the lab. We did not try it. `tests/slurm.sh` also makes its own namespaces, in six lines.

## Libraries

The lab's report is a minijinja template, with automatic escaping, and Rust only computes its coordinates. The
benchmarks `planning` and `sums` use divan, as `frames` did. `benchmarks/draw_scale.py` uses Matplotlib.
