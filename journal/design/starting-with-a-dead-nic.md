# Starting a job whose hostfile names a dead NIC

**Problem.** Hosts learn each other's NICs in a handshake, and the first handshake went only to the hostfile's address. With that NIC dead at launch, the job never started, though another NIC worked.

| option | works | fails |
|---|---|---|
| several addresses a line | always | unless the user has written them, which nobody does before the fault |
| a UDP broadcast on each NIC | on one switch | on routed rails; and it needs a port and a protocol |
| **dial the same address, bound to another NIC** | with Linux's defaults, however rails are numbered | with `arp_ignore` or a strict `rp_filter` |
| **dial the address at the same offset on the other NIC's subnet** | with those settings | if rails are numbered unalike |

The last two are built, since each covers the other's gap. They take every second probe of a seed that is silent, and stop once the job runs. A guessed address may be a stranger's,
so only an agent of our own job there counts, and no guess leaves the NIC's subnet.

A NIC that is set down has lost its routes, so its host found "no route" to any seed. The NIC on the seeds' subnet now counts as facing them, which also keeps the hosts' rails paired.

`tests/test_nics.py` has eight cases: dead or down, the first host or the last, and a network for each method. Each whole test takes under 2 s.
