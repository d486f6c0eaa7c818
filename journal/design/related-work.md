# Related work

Driftsum sets out to do three things at once: stay near the floor while the slow links keep changing, return the exact sum, and outlive crashes without a
coordinator. The systems below each do some of that, and several do their part faster or on hardware that we have never used.

**We have run Gloo, Open MPI and torchft beside Driftsum.** The rest is from the papers and documentation, and may be out of date.

## Collective libraries

| | what it does well | how Driftsum differs |
|---|---|---|
| NCCL | Rings and trees over NVLink and RDMA, straight from GPU memory. It is far faster on a healthy fabric. Recent versions can fail over from a dead port. | It measures each link and moves work off a slow one in mid-step. Survivors finish a step after a crash, without a new communicator. |
| Gloo | A portable ring over TCP, and PyTorch's default on CPUs. | A ring runs at its slowest link's speed, and a crash ends the group. |
| Open MPI | Many algorithms, and a lower latency than ours for small messages. | The same. Its fault-tolerance extension, ULFM, lets a program repair a communicator, but ranks may disagree about whether a collective succeeded. Here they agree. |

## Stragglers and slow links

| | its idea | how Driftsum differs |
|---|---|---|
| [StragglAR](https://arxiv.org/abs/2505.23523) | The punctual ranks reduce-scatter while one straggler is late, and a precomputed schedule then finishes in about half a ring's time. | It gets that gain with no schedule, for late ranks that nobody has named, and for slow links too. [The journal](no-schedule.md) compares them. |
| [R2CCL](https://arxiv.org/abs/2512.25059) | Moves a failed NIC's connections to the host's other NICs, and rebalances the load. It has run on GPUs and InfiniBand. | It also handles slow paths, late ranks and crashes. |
| [OptCC](https://arxiv.org/abs/2606.01680) | A lower bound for all-reduce when a host has lost bandwidth, and a pipelined algorithm that approaches it. | It need not know the bandwidths beforehand, and they may change in mid-step. |
| [OptiReduce](https://arxiv.org/abs/2310.06993) | Bounds a step's time by dropping the gradient entries that are late. | A sum is exact. A rank is left out only whole, only if `max_missing` allows, and every report says so. |

## Training through crashes

| | its idea | how Driftsum differs |
|---|---|---|
| [torchft](https://github.com/pytorch/torchft), and Meta's [FT-HSDP](https://arxiv.org/abs/2602.00277) | Replicas are the unit of failure. A coordinator forms a quorum, and a replica that returns copies its state from a live one. | [`Replica`](../../docs/guide/replica.md) follows that model, with no coordinator, and sees a kill at once, where torchft [needs short timeouts](transactions.md#beside-torchft-on-a-busy-machine) to come close. With those, a pause costs both about the same. Driftsum can also [carry torchft's sums](../../docs/guide/frameworks.md#torchft). |
| [Prime's PCCL](https://arxiv.org/abs/2505.14065) | Peers join and fail over the public internet, with bit-identical shared state, under a master. | It is for datacentres, has no master, and reroutes within a step. |

## What we borrowed

| from | what |
|---|---|
| two-dimensional all-reduce, and sharded parameter servers | hosts in rows and columns, and an owner for each slice |
| virtual synchrony, as in Derecho; Paxos | views; wedging a view and cutting its log; choosing the next one |
| TCP Vegas, BBR and RACK-TLP | windows that follow the round trip, and tail-loss probes |
| "The Tail at Scale" | hedged requests |
| FoundationDB and TigerBeetle; quinn | testing the real protocol in a deterministic simulator; a protocol core without I/O |
