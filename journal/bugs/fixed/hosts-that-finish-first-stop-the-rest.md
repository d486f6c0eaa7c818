# Hosts that finished first stopped the ones that were still working

Status: fixed

**How it showed.** Four of six hosts ended normally, while two went on in a group of their own. As the four agents ended, that group stopped for good,
with no fault at all.

**Cause.** Any agent's death began a view change, needed or not. The change lost its quorum as more agents went, and a wedge stops every group. A wait
in any group also got `NoQuorum` once the quorum was dead, whether or not it needed those hosts.

**Fix.** Once a rank has left for good, a dead host is left out only when something waits for it, or along with another change. A dead host without
members is left out only after a quorum has answered a later liveness round. No change begins without a quorum, or a majority and a replacement. Views
list the ranks that closed, and those on absent hosts don't count against the quorum. `NoQuorum` spares a group that needs none of the lost hosts.

**Test.** The simulator's family `finishers`, in which a lost quorum excuses nothing; the mutation `evict-hosts-that-finish`.

**Cost.** Once a rank has left, a dead host is left out 0.1 to 0.2 s later. Dead hosts that nothing needs stay voters, and so count against a later
majority. `View` gains a field, so the wire's version is raised. If every finishing host is killed before any has said that its ranks closed, it still
looks like a crash of most hosts.

**Attempts to break it.** An independent check ran 1,800 fresh seeds of `finishers`. On real processes, it had four hosts of a transactional job
finish and be killed, while two summed in their own group for 9 s, with `replacements` on and off. All passed. [Hosts that are killed before they
have spoken](unannounced-finish-stops-the-rest.md) still stop the rest.
