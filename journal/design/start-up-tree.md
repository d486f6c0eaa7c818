# Start-up is a tree, not gossip

**The problem.** Before the first view nobody knows how many hosts there are, or its own position, so there is no grid.
All must learn of all, from a host list or from one live seed, while hosts die and are restarted.

**Gossip was the plan, and was dropped on paper.** Every host would hold its own roster of every other: 268 million
entries at 16,384 hosts. A roster that only grows also can't tell a restarted host from two processes with one rank.

**What was built.** Agents that meet join a tree ordered by their random ids, with at most 8 children each. Rosters go
up; the proposal, consents and the word to start go down, up and down. Everything is repeated and expires, so a dead
agent's ranks just disappear, and a rank that is still claimed twice after 4.5 s really is. The root is special only in
having the lowest id, and handles no more children than anyone else.

**What failed.** A full parent first kept its 8 lowest children, and sent the highest on to one of them at random. I
guessed that the depth would be logarithmic. But with three seeds a start took seven times as long as with a host list
at 16,384 hosts: displaced children take their subtrees with them, again and again. Now the newcomer itself moves on, to
the child whose id is next below its own, as in a search tree.

| simulated ms to the first view | 256 hosts | 1,000 | 16,384 |
|---|---|---|---|
| three seeds, random heir | 165 | 305 | 1,415 |
| three seeds, search tree | 105 | 150 | 325 |
| host list, search tree | 115 | 170 | 310 |

Given the host list, the busiest host handles 61 messages at 64 hosts and 135 at 16,384.
