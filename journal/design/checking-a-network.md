# How does `driftsum check` name a bad NIC, and no good one?

## The problem

With a NIC dead or at a tenth, `driftsum bench` logged one warning and exited with 0, and `status` found nothing wrong with a NIC that was dead from the start.
A job goes round faults, and so hides them.

## Options

| option | verdict |
|---|---|
| sum, and read the agents' verdicts and counters | They need three hosts, give no rate for a healthy NIC, and can't see a port that is blocked one way. Kept for loss and for slow paths |
| a job for each rail, with `DRIFTSUM_NICS` | A dead NIC stops that job from starting, which says only that a host is absent |
| the check's own connections, on other ports | They would not meet the job's firewall rules, NAT or pinning |
| **the agent dials each rail as it does for a lane, and sends zeros** | chosen |

## Telling a slow NIC from a busy host

On unshaped virtual links, at a load of 55 on 32 cores, healthy NICs' rates ran from 40 to 74 Gbit/s. A bare threshold of 70% would have named some. Three rules prevent that:

- Only a NIC's best timing counts, and a suspect gets three more, with its fastest partners.
- The threads at both ends report how long they ran, and waited for a processor. A rate is scaled up by the wait. If they wanted a processor for 85% of the time, it proves nothing.
- The rate is what the sender's kernel counts as delivered between two instants, on all four connections at once. Summing each connection's own rate would flatter a
  slow NIC, whose queue staggers their starts.

At that load, NICs shaped to 1,000, 500, 100 and 10 Mbit/s read 973 to 1,009, 479 to 496, 91 to 104, and 11 to 19.

## Dead, or meant for something else?

A host can't tell. A NIC that reaches nobody is called dead if its partners are on its subnet, if the user has listed it, or if its partners reach each other. So a
storage network whose ports are isolated is called dead, with the setting that leaves it out. The other choice would pass a cluster whose second switch is off.
