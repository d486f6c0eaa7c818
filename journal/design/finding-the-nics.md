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
