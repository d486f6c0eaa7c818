# Does a job of 16,384 real ranks work with the default settings?

## The question for separate machines

At 2e0c33d, 16,384 ranks on 2,048 hosts formed in 14.5 s, and their first step never ended. [Control traffic now has a budget](../design/control-traffic.md), and the simulator shows no collapse.
But its queue loses nothing, and TCP's own acks, repeats and handshakes take no room in it. One machine can't hold 2,048 agents with 96,000 connections and 16,384 ranks, and its loopback never drops a packet.

**So: on a real network that bears few packets, does such a job form in 3 s, take 1 s for a step of 256 KiB, and get over a host's crash in 3 s, with no slow step after it, and evict nobody else?**

The smallest cluster that holds it has 32 machines of 8 cores, with 64 agents and 512 ranks on each. [`testing/fleet`](../../testing/fleet/README.md) runs it.

## The first sitting

The machines were VMs with a tunnelled network, so these figures show what breaks, and not how fast a real cluster is. **No sum was wrong, no ranks differed about members, and no healthy host was evicted.**

| build | formed in | a healthy step | a host's crash, to the step's end | the last step |
|---|---|---|---|---|
| the budget as simulated (df0f7ea), three runs | 4.4 to 4.9 s | 1.3 to 3.5 s | 3.7 s, 6.0 s | 8.7 to 11.2 s |
| tail probes and suspicion wait longer; a build with debug assertions | 4.8 s | 0.72 to 2.4 s | 3.2 s | 1.1 s |
| the same, another run | 11.6 s | 4.1 to 6.8 s | | 16 s, and **3 ranks got an error** |
| the same with no tail probes or roll calls at all, two runs | 3.2 s, 3.8 s | 0.88 to 2.3 s | | 6.3 s, 6.6 s |

A sharded, transactional job at df0f7ea left a frozen host out, and nobody else, and committed 9.0 s after the fault.

What the simulator had not shown, and what was done about each:

- **Among 2,048 hosts, some ack is always 125 ms late**, so the roll was called without end, and an agent used 100 to 190 ms a step where it needs 55. The allowance and the rounds now grow with the job.
- **In the bad run, one machine was overloaded and the rest were not.** Its agent's acks took 147 ms, and most others' 1 to 6. So everyone kept sending 80 rolls a second. A plain job of this size now sends 20.
- **The news of ranks that had left** was a list of all ranks, copied for each of 94 neighbours. It held up whoever was still in the last step, and took 80 MB. It is now a bitmap.
- **Three ranks got `TooManyMissing` for the last step**, though their host's other five got its result. By my reading, that host had heard that most ranks had left, and nobody had answered its roll for a second. It now gives that error only if it hears none of those hosts.
- **Both ends dialled every lane as soon as they had the view**, while that was still on its way to others. And ranks that had waited for the job to form counted as a long wait, which called the roll at once.

## The second sitting

The question was whether those changes mend it. This was bb8848e8, optimised, on other and older machines, so the two sittings don't compare exactly. [scale.md](../../docs/performance.md#sixteen-thousand-ranks) has the figures.

**The collapse is gone, but the goals are missed**: forming met its 3 s in three runs of five, and neither a step nor a crash met theirs. No sum was wrong, and no healthy host was evicted. The plain job's last step took 1.4 to 2.1 s, like any other.

- An agent used 60 to 110 ms in most healthy steps. With 64 agents on 8 cores, that alone is 0.5 to 0.9 s. A prototype with no roll calls or tail probes had used 27 ms, on yet other machines. I did not find what the rest is.
- One run had two steps of 5.0 and 6.8 s. It had no counters, so the cause is unknown.
- With three seeds, one agent had 3,147 descriptors open for some seconds.
- In the sharded job, the last commit took under a second on 27 machines, and 8.1 s on one. And in both sittings, the lost replica's other 2,040 ranks had not ended when the tool's 90 s were up, as at 2e0c33d. On 64 hosts they get `Closed`. Neither was traced.

What I would try next: acks that wait longer for a packet to ride on when D is large, since they are about half of all packets; a budget for each peer, so that an overloaded machine is sent less; and a view change that doesn't flood while its two hops are still moving.
