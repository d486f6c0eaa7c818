# Does a job of 16,384 real ranks work with the default settings?

## The question for separate machines

At 2e0c33d, 16,384 ranks on 2,048 hosts formed in 14.5 s, and their first step never ended. [Control traffic now has a budget](../docs/safety.md#what-it-costs), and the simulator shows no collapse.
But its queue loses nothing, and TCP's own acks, repeats and handshakes take no room in it. One machine can't hold 2,048 agents with 96,000 connections and 16,384 ranks, and its loopback never drops a packet.

**So: on a real network that bears few packets, does such a job form in 3 s, take 1 s for a step of 256 KiB, and get over a host's crash in 3 s, with no slow step after it, and evict nobody else?**

The smallest cluster that holds it has 32 machines of 8 cores, with 64 agents and 512 ranks on each. [`testing/fleet`](../testing/fleet/README.md) runs it.
