# Finding the NICs

**The problem.** Up to f7d8a68, an agent with no `DRIFTSUM_NICS` used only the NIC that routed to the seeds, and said nothing. On 3 hosts with 4 NICs of 100 Mbit/s,
a step with one slow NIC took 7.08 s as the README had it, and 0.34 s with the variable set. No benchmark saw that, because the lab always set it. Now the lab doesn't.

## Which NIC talks to which

Rail r used to talk to rail r. That needs somebody to number the NICs alike on all hosts.

| option | why not, or why |
|---|---|
| number them by name, or by subnet | One host with a NIC less, or one more for storage, shifts all its later rails. |
| probe every pair with a seed before joining | It delays start-up by a timeout whenever a NIC leads nowhere, makes a seed a coordinator, and loses for good a NIC that is dead at that moment. |
| dial all pairs with every peer, and keep what works | 64 dials a peer with 8 NICs. In a routed network all of them work, so a rule is needed anyway. |
| pair by subnet | Routed rails share no subnet. |
| **pair by the XOR of the addresses, closest first** | No message, no netmask and no wait. It covers subnets, and routed rails whichever part of the address holds the rail. |

Only the last was built. The longest common prefix was the first idea, but with `10.HOST.RAIL.1` all pairs tie. XOR looks past the first difference.
Two things outrank it, so that whatever worked before still does: the NICs that route to the seeds are always a pair, and lists of whole names are paired in order.

It can guess wrong, in a routed network whose rails are isolated and whose addresses follow no pattern. The status then says that those NICs reach no other host.

## A guess must not accuse anybody

A refused connection used to prove that an agent had died. But `docker0` has the same address everywhere, so a host that dials it reaches itself, and a firewall
on a storage network may refuse too. Either would have evicted a healthy host. So a pair counts, for refusals and for the verdicts on NICs, only once it has had a lane.

## A slow management NIC

The guess was that the transport would cope, as it does with any slow NIC. It didn't quite. A slow lane gets a frame whenever the queue is long, and other sums wait for that frame.
The slow NIC also lowered the mean rate from which frames and windows are sized. For a fault of some minutes that is a fair price, but not for the life of every job.

Mean time of a step of 16 MB in ms, on 4 hosts with two NICs of 400 Mbit/s and a management NIC, built with `tests/wiring.py`. Each figure is one run of 13 steps on a busy machine.

| management NIC | not used | 100 Mbit/s | 40 | 4 | 1 |
|---|---|---|---|---|---|
| treated like any other | 367 | 373 | 402 | 393 | 459 |
| as a minor rail | 364 | 326 | 377 | 370 | 343 |

A rail is minor while the median of its NICs has never reached 15% of the fastest rail's rate. One slow NIC can't make it so, and nor can a switch that slows down later.
The speed that a driver reports was not used: virtual NICs report none or a made-up one, and the fastest NIC may reach nobody.

## What is left

- Several NICs on one subnet need routing rules by source address. Binding sockets to devices would steer what is sent, but Linux answers ARP on any NIC by default, and a bound socket drops what arrives on another.
- A host can't tell a NIC that is dead from the start from one that belongs to another network. The status can, since it sees all hosts.
- The simulator's hosts all list their NICs. So only the lab and `tests/test_nics.py` put the pairing and minor rails under faults.

## The rules in full

Unless [`DRIFTSUM_NICS`](../../docs/reference/settings.md#choosing-nics) says otherwise, an agent offers its peers one address of every NIC, up to 32. The NIC that routes to the
seeds is rail 0, and the others follow by name. It leaves out loopback, link-local addresses, and [names](../../crates/ipc/src/nics.rs) such as `docker0`,
`virbr0`, `cni0` or `wg0`, unless the seeds are reached through them. A job with no token, or whose seeds are all loopback addresses, uses only loopback.

Any two hosts **pair their NICs by address**, each for itself and with the same outcome. Their NICs that route to the seeds are one pair. Among the rest, the
closest addresses are paired first, by their XOR. That finds rails on separate subnets, and routed rails such as `10.RAIL.HOST.1` or `10.HOST.RAIL.1`. An address
that both hosts have is never dialled. Two hosts that both list whole names pair them in that order instead.

Such a pair is a guess until it has had a lane. Till then its failure blames no NIC, and a refused connection does not mean that the peer has died. Start-up
waits for no pair. A NIC that has reached nobody is dialled every few seconds, so one that was dead at the start is used once it works. It needs its address from the start, though.

A rail that has never reached 15% of the fastest one's rate is **minor**, as a management network is. It carries frames only while it is about as quick as
the others, or they have failed, and now and then one to see whether that has changed.

A lane is dialled in [several ways](../../crates/agent/src/net/ways.rs) if [the network](../../docs/operate/networks.md) calls for that. Behind NAT, a refusal counts only from an address that has led to that agent.

Start-up goes round dead paths and NICs, even the NIC that has a seed's address. Every second probe of a silent seed leaves by another NIC, and also goes to the address that the seed would have
on that NIC's subnet if it were numbered as this host is. So it fails only if hosts set `arp_ignore` or a strict `rp_filter`, *and* number their rails unalike: list an address of each rail in `DRIFTSUM_SEEDS` then.

While a host is absent, the others look for it at the seeds, and on
every NIC that its last agent had. So it can come back although the NIC that the seeds name is dead.

A seed's name that does not resolve at first is tried again until the job starts. A seed without a port is looked for
along the [default range](../../docs/operate/security.md#ports), which lets several jobs, or several `DRIFTSUM_HOST`s, share a machine.
