# After several faults at once, a place can stay empty or a rank can wait until `timeout`

Status: open (K26). No sum is wrong, and no state that lives is lost.

**Found by** sweeps of the simulator. Of 80,000 seeds of `outages` and `consents`, eight ended so, just after 0ca08a1. An independent check then found five in 45,600 of all families. None has been tried on real processes.

These fail at 0eaae3ed, and in the same way on d2df974d. We read each one's trace:

| seeds | what happens |
|---|---|
| 27009101177, 27007312840 | The only holders of the state close, and their host is killed before it says so. The others wait for it until `timeout`, and its new agent is never admitted. It looks like [K28](K28-hosts-killed-before-they-close-stop.md). |
| 24007311135, 27000001821 | Hosts whose ranks have closed are killed, and the rest lack a quorum. So does this. |
| 27007310618 | A plain job has lost two of four hosts. The other two install a view every 0.14 s, and never finish the open step. |
| 28000710374 | The state is truly lost, and the others end. Hosts that were cut off then are not told. |
| 28000733508 | A host is evicted 38 ms after a one-way cut of 15 s has ended. The checker finds no cause for it. Since followers came, it passes with each of 100 draws of its delays. We have not traced why, and the checker of causes was loosened in 19668bcc, so it is not known to be fixed. |

**Attempts.** No fix was built. Each would change who may form a view, and such changes have caused more bugs than these cost: see [the checks](../../checking/the-checks-of-0.2.0.md).
Earlier seeds showed a spare that never took a dead host's place, and a hung rank on a spare that was never killed. Those seeds pass now, which may only mean that the timing has changed.

**Test.** `testing/sim/tests/stalls.rs` passes for as long as four of these seeds fail, each with one of 100 draws of its delays.
On the new transport, 24007311135 passes with all of 40 draws. Nothing that we know of has fixed it, so the test has the other seed of its row.

## Two seeds that the checker calls a loss

Both came from 3,000 fresh seeds of their family. By our reading neither loses anything on real processes, but we have not tried.

- 28009101762: a hung rank is killed half a millisecond after it is dropped, before its host hears that the other holder has closed. The real launcher waits a second more, and asks again. The simulated one doesn't.
- 35009100011: every host is drained, and two save. The new hosts go back without `--restart-job`, which kills ranks that hold nothing. The checker stops there, so the trace doesn't show what they resume.
