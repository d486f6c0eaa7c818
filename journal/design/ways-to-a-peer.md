# How does a job start behind NAT, on one subnet, or on a path with the wrong MTU?

## The problem

An independent check tried situations from other libraries' bug reports. Two containers on Docker's default bridge timed out in `init`: the agents had met, and then
dialled 172.17.0.2, which each had given as its address. Two NICs on one subnet gave 178 of 400 Mbit/s, with no warning. `file://` could not span hosts at all.

One decision was behind these: a rail of a peer had one address, and was dialled in one way.

## What was chosen

The node still asks for "a lane on rail r", so the simulator and the models are untouched. The agent goes through a list of *ways* (`net/ways.rs`). On a plain network
the list has one entry, as before.

| way | what it gains by itself |
|---|---|
| aliases, from both sides' view of each handshake | two containers start. With one seed and four containers, the seed relayed for the rest: 85 MB in against 32 for each other host |
| a probed agent passes its aliases on | those four talk directly, and move equal bytes |
| a socket and a listener pinned to the NIC | one subnet, or only default routes, needs no routing rules |
| segments of 1,220 bytes, after a padded handshake was lost | a job on a jumbo NIC behind a 1,500-byte switch starts, where it timed out |
| any address of the peer, if no rail has ever reached it | hosts whose NICs were paired wrongly start |

A lesser way may win by one lost packet. So the better way is dialled again at once, and every 15 s. Its lane replaces the other, and only its second failure is reported.

Two rules had leant on addresses being unique. A refusal counted as an agent's death, but 172.17.0.2 may be any container: in a job that has seen NAT, it now counts only
from an address that has led to that agent. And without launchers, a new agent at the last one's address proved that one's death. An agent behind NAT no longer does.
Otherwise two halves of a partitioned job could both have gone on.

## Options that lost

- **Ask a seed for our public address, and state that.** The address is fixed before any seed need be up, and hosts on one bridge need the private one.
- **Prefer the address at which a peer has answered.** In a cloud with public seeds, lanes would leave the private network. And a seed may be on a NIC that the user has
  left out. So the stated address comes first, and only an address of a rail's own NIC becomes an alias.
- **Bind a socket after accepting it.** The SYN-ACK has then left by the wrong NIC, which a cloud's source check drops.
- **Go round ARP flux.** Linux trusts an address that it learns from a request, and takes any reply. Whatever the order of dials, some entry is learnt from a reply. To mend that
  means changing the host's settings, so the agent names the remedy instead.
- **Let `GLOO_SOCKET_IFNAME` narrow the NICs.** Jobs that set it for a control group would lose bandwidth in silence.

## What failed

The first run of four containers had three dead paths: the listener never copied the aliases into its answer. The sums were right, since the seed relayed. So the tests
compare the bytes that the kernel has counted on each NIC.

A wrong guess: that pinned listeners make `arp_ignore` enough. Once, under load, two hosts still ended up impaired. Any packet that leaves by one NIC with another's address, as a reset does, can teach the
peer the wrong one, so the remedy has `arp_announce` too. And the unpinned way no longer takes its rail's address where that would leave by another NIC.

By reading, a veth doesn't apply its MTU to a batch of segments, so a padded handshake in one write could pass where later packets don't. It is now sent a segment at a time.
