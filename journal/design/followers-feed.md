# How do records and snapshots reach a follower at the link's speed, and what is kept for it?

**The problem.** [A follower](followers.md) needs a record of each iteration, as large as the gradients, and sometimes a snapshot of seven times that. All replicas wait for its last record as it returns, so the fetch must run at the link's speed.
It must not take much from the keeper's sums, and nothing that a keeper holds may depend on a host that could be paused.

**The decision** (`crates/protocol/src/feed`).

| | what | why |
|---|---|---|
| bytes | The agent keeps the rank's own segment, and sends from it. The follower's agent stores pieces in a result buffer, which its rank maps. | The rank's copy is the only one at the keeper. The rank may reuse the segment once no frame is made of it. |
| checks | Each piece has a frame's CRC, which is checked against the rank's own sums of its blocks. The follower's rank checks the CRC of the whole. | Corrupt memory on either host is caught as it is for a sum. |
| pieces | The follower asks for ranges, and keeps 20 ms and two round trips of them asked for. The keeper cuts them to the size of its frames. | The design's window of four pieces would have been 2 MB, or 0.08 ms at 200 Gbit/s. A new agent knows no rates, so it can't choose a size. |
| waiting | A keeper remembers each follower's last question, and answers it again when the answer changes. The follower repeats it every 250 ms. | Polling would add its period to every return. Losing that memory costs only time. |
| which keeper | One on the follower's own host, or else the next present replica, skipping as many as there are absent ones in a row. It then stays with that one. | A rack of followers spreads over as many keepers, with no agreement. The other keepers stop making records after eight iterations. |
| how many | 8 records, or as many as weigh 64 MiB or the last snapshot, up to 1,024. All within a quarter of what would be free without them. | A job of 10 ms iterations needs hundreds to bridge the same pause. |

## The speed of a fetch

`DRIFTSUM_LOG=debug driftsum lab scenarios/follow-large.toml --logs FOLDER` logs each item's time. The load was 60 to 90 on 32 cores, so these are single runs, with the bad ones.

| link | item | the link's limit | took |
|---|---|---|---|
| 2 x 100 Mbit/s | a record of 6.4 MB | 0.26 s | 0.25 to 0.30 s; 0.42 to 0.56 s for each of two on one host |
| | a snapshot of 44.8 MB | 1.79 s | 1.83 and 1.99 s |
| 2 x 4 Gbit/s | a snapshot of 1 GB | 1.0 s | 1.04 s |

Pieces go through the transport's queue for relayed frames, which gets no share of a NIC's budget. So each lane carried one piece beyond its path's bytes. That is right while the keeper's steps are under way, and I kept it there.
Between steps they now get a whole share. At 2 x 12.5 Gbit/s, in two rounds of runs in turn:

| | a snapshot of 1 GB, whose limit is 0.32 s | the first record of 280 MB, whose limit is 0.09 s |
|---|---|---|
| no share | 1.09 s; 3.55 s | 0.18 s; 1.21 s |
| **a whole share between steps** | 0.75 s; 0.60 s | 0.093 s; 0.15 s |
| that, and pieces four times as large | 0.57 s; 2.31 s | 0.095 s; 0.69 s |

Larger pieces showed no gain beyond the noise, and would make a lane's round trip mean something else than it does for frames.
A snapshot takes twice its limit at that rate. I infer that its fresh pages are the cause, since this machine clears shared memory at about 2 GB/s a thread. Getting them ready on another thread is untried, and so is any faster link.
When the job had only a fraction of 14 overloaded cores, the same snapshot took 8 to 15 s under all three variants, and the sums took 4 to 7 floors.

## What I had wrong

- **A newcomer on a slow link asked for a heal.** Its snapshot was freed after eight iterations, and after two such it fell back, which stops the whole job for as long as the link needs. I found that by reading, since `returns-slow` ends too soon to show it.
  The fallback is for keepers that lack memory. A keeper now says `Outrun` if the records after a snapshot have come to outweigh it. Then the link is too slow for the job, and the newcomer begins again.
  It does so for as long as the link is slow, and each try costs the donor a copy of its state.
- **A second newcomer got the first one's snapshot,** up to eight iterations old, which could be freed at the next commit. A snapshot that nobody has asked for in a quarter of that time now goes.
- **The yardstick for a slow host's link was the iteration that had waited for that host.** So its first record seemed quick. It is now the quickest of three, scaled up if the record is larger than the sums.

## What is left

- **A call can't take the memory back at once.** Each call trims the backlog to its quarter, by a reading that may be 100 ms old. One call that needs over three quarters of the free memory can still fail, where it would fit with no follower.
- A record is offered whole, when its rank next enters. Sending the gradients as soon as they are committed would hide the update's time.
- A piece takes no relay. With a dead path to its keeper a follower turns to the next, so with two replicas it stays out until the path is back.
