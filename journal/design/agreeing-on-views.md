# Agreeing on views without a coordinator

**The problem.** A view change needs a report from every survivor and two rounds of votes. No host may handle more than
O(sqrt(hosts)) messages, and it happens exactly when hosts are dying, so any fixed route is likely to be broken.

**Options.**

- *Votes combined up a tree.* The fewest messages, but the tree must be repaired in the middle of the change, by a
  failure detector that is itself only guessing. Not built.
- *Flooding merged state over the grid on every change.* It needs no repair. By estimate it costs several rounds to all
  neighbours in each phase, some 750,000 messages at 1,000 hosts. Not built.
- *Merged state, two hops first, flooding as the fallback.* Chosen. A host tells its row when it has done its part, and
  the other rows when its whole row has. Only if a phase outlasts a delay does it tell everyone all it knows. Both routes
  share one merge function, so safety never depends on the route.

Paxos fits this because promises and the highest vote travel together: whoever holds my promise also holds a vote at
least as high as any I had accepted. The value is the difference between two views, not a view.

**Measured**, in a simulation of membership alone. Killing the proposer costs the mean host 61, 135 and 285 messages, in
and out, at 64, 256 and 1,000 hosts, and 1,143 at 16,384. Fifty hosts killed at once cost one view change. The busiest of
1,000 hosts handles 702, which I had not expected: the grid's last row holds 8 hosts, which are the contacts of all 32
columns. A last row with one host would be a true funnel. That was the grid's doing, and is [mended](../measurements/scale.md).

**Two rules that needed a decision.**

- *A change waits for a silent host that `max_missing` won't let go.* The alternative was to finish without its report
  and keep it as a member. But then a group that lives on that host alone has no cut, and would be lost because of a
  pause. The world's steps can't complete without that host in any case.
  The simulator then found that this can deadlock. A replacement can't apply until the job moves or stalls, and while it
  is missing, `max_missing` keeps the silent host that stops the job from doing either. So ranks that are on their way
  back don't count when a silent host is left out. The view may then lack too many, and steps stall until they are in.
- *A group is lost only if some host took part and none survived.* Read literally, "no survivor takes part" would also
  end a group whose ranks had all been dropped in an earlier view, at the very change that readmits them. With no
  members it made no steps, so its previous cut is exact.

**The model.** The first version copied and hashed whole hosts, and managed 35,000 states a second; three of four
explorations didn't end within 45 s. Sharing the unchanged parts of a state, and forgetting a Paxos instance once it has
chosen (other explorations check that it chooses once), brought five explorations with 2.3 million states to 22 s. It
found nothing wrong in the real machines, and catches all nine weakened rules in `mutations/model`.
