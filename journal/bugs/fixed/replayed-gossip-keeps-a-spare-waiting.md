# Replayed datagrams of a dead host kept the spare from taking its place

Status: fixed

**How it showed.** In the launchers' simulation. Two recorded datagrams, sent again each second, kept the place empty for as long as they came.

**Cause.** A datagram was good for any launcher of its launch, any number of times.

**Fix.** Each names its receiver, and has a number. A launcher heeds a number once, and not at all once 16 higher ones have come from that sender.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `replayed_datagrams_do_not_keep_a_dead_hosts_place_from_the_spare`.

**Cost.** A new format for the datagrams, which are a few bytes longer. Somebody who can hold datagrams back can still deliver each once, late.

**Attempts to break it.** An independent check only read the fix, and found nothing.
