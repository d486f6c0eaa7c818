# Where does a fault's time go?

## The soak

Two earlier hours trained for 84% of the time, or 80 to 81% with absent replicas counted as idle ([a-launcher-that-lasts.md](../superseded/a-launcher-that-lasts.md)). The goal was 90%.
These figures are from the first 56 minutes of one run on a busy machine, with the limit for silence and [attempts that go on](repeat-the-sums.md).

| share of the time | before | now |
|---|---|---|
| iterations lost when every copy of a shard is killed | 7.4% | 2.0% |
| all other gaps between commits, mostly silent hosts | 8.5% | 2.5% |
| **training** | 84% | 95.5% |
| **the same, with absent replicas as idle** | 80 to 81% | 89.8% |
| the longest gap | 10.8 s | 2.9 s |

The first row's gain is luck: that kill came soon after a checkpoint. With the earlier 7.4%, the two figures would be 90% and 85%. So the goal is missed.
Nearly all of the real gain is the limit for silence, since the soak's iterations take only 0.27 s. The two large items that remain are the soak's own settings: a checkpoint every five minutes, and
20 s of `--host-timeout` before a spare takes a place. A spare could start its ranks as soon as a host is evicted. That was not built.

## A heal

All replicas wait while a newcomer takes its state. Each side read the whole state for a CRC while the network idled, and copied every piece twice. The newcomer also spent much of its time in page faults.

| gap before the commit that heals 1 GB (`heal-large`), in ms; three runs; an iteration takes 230 | 10 Gbit/s | 100 Gbit/s |
|---|---|---|
| 2e0c33d | 1,424 to 1,443 | 1,451 to 1,475 |
| borrowed pieces, the newcomer's CRC in its copy, the donor's beside the transfer | 1,369 to 1,493 | 1,452 to 1,513 |
| the same, with huge pages for the newcomer's parts | 1,196 to 1,210 | 922 to 1,164 |
| an iteration, and the bytes on the wire | 1,030 | 310 |

The saved passes gained nothing by themselves there, though they took a heal from 1.75 to 1.25 s on a busy machine. Huge pages were not timed without them. On that busy machine huge pages gave 1.0 to 3.4 s,
so they can lose where memory is scarce. Clearing fresh pages is the largest item left, and several threads could share it.

## Not built: a replacement that warms up beside the others

- A state that is taken early is stale at the next commit. The newcomer could catch up only by running `update`, which reads what a body has left.
- A first body with stand-ins would compile and allocate ahead. But a replacement doesn't know which loop the job is in until it is healed, and the contract says that recorded loops return at once. It needs a hook that a script opts into.
