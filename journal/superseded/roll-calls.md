# Who is silent: pings, then a roll call

**Replaced by [silence-in-rounds](../design/silence-in-rounds.md).**

**The problem.** A host that is merely slow, or that one accuser can't reach, must stay. A paused one must go within
`patience` and half a second. An idle job must cost nothing, and a machine short of processor time must not make the
detector work harder.

**Options**, of which only the last was built.

- *Counting accusations by neighbours.* A host that is cut off doubts only its own neighbours, and can't see that it is
  the minority. Its accusations would spread when the network heals.
- *Gossiping a heartbeat counter for every host.* Sound, but a kilobyte or two to each of 62 neighbours every beat at
  1,000 hosts, in healthy steps too.
- *Pings between neighbours, and a roll call when one goes unanswered.* A roll call is positive evidence: the set of hosts
  that anybody can reach. Absence counts only from the moment when that set is a majority, which also covers a healing
  partition, whose set passes the majority before it is whole.

**What failed.**

- Absence first counted only once those present were a full quorum, home to most ranks. Work on the simulator found
  that this can deadlock: the replacements that would make up those ranks can't get in until the hosts that they
  replace count as silent. Now a majority may call a host silent, and only a quorum begins a view change over it.
- At first a waiting host pinged every quiet neighbour. One paused host among 1,000 then cost the mean host 2,273 messages
  over a `patience` of 2 s. Each host has dozens of watchers, so now each sends at most two pings in 40 ms, at its own
  turn. With fewer repeats of the roll call too, that is 994 messages, and the host is left out just as soon, after
  2.19 s in simulation.
- A host whose contact in a row is unreachable learns of that row by asking its mates again, which takes four flood
  delays. With a short `patience` and several dead paths, new roll calls came sooner, and the mates forgot each complete
  one. Seed 20939 evicted a healthy row that way. I first blamed new calls for putting off the flood, and mending that
  changed nothing. Now the last complete call goes out with the answers to the next, which costs no message.

**A wrong test.** The seeded test once failed because it had moved every host to a new address, and started the last
with seeds that were all dead. Nothing is promised then. It now restarts such an agent with a current host list.
