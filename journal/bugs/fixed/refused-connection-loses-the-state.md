# One refused connection was taken as proof of death, so a firewall lost the state or hung the job

Status: fixed

**How it showed.** On real processes, rejecting the path between the two holders of a shard for 2 s gave every rank `StateLost`. A host that was
rejected for 4 s took all others for dead, and the next restart of a rank then stopped the job for good. And one rejecting NIC of two stopped all
commits.

**Cause.** Any refusal counted, and was never taken back. It spread as a fact that outranked the host's own report, and skipped the check that
protects the state. The simulator never refused a live agent.

**Fix.** A refusal is an accusation, which the accused can disprove (`membership/refusals.rs`). It doesn't count while a lane is open. Hearing the
agent takes it back, and so does its outliving two views. A host that reports in a view change survives it, and gets one flood and 20 ms to do so.
Nothing final follows from a refusal before `patience` is up: not the loss of the state or of the world, not `NoQuorum`, and not the exit of an agent
whose ranks await a restart. A host that all others reject for longer can't be told from a dead one, since the packets are the same. That is in the
README's limits.

**Test.** In the simulator's `regressions/partings.rs`, `the_only_holder_of_a_shard_outlasts_a_firewall`,
`a_host_that_was_rejected_takes_part_in_later_changes` and `a_nic_that_rejects_connections_changes_no_view`; and the families `firewalls` and
`partings`. The mutations `lose-the-state-for-a-refusal`, `never-take-a-refusal-back` and `believe-one-refusing-nic` undo the three parts.

**Cost.** By the code, the view after a host's death comes 40 ms, and 3 ms for each neighbour, later. A true `StateLost` or `GroupLost` after a host's
death comes `patience` later, unless that host is replaced. `NoQuorum` for dead agents takes `patience` where that is more than 5 s: by default 10 s.
With `replacements` off, a refusal that leaves no quorum still raises `TooManyMissing` at once.

**Attempts to break it.** An independent check ran 12,000 fresh seeds of `firewalls` and 4,800 of `partings`, and none failed. It ran 3,800 more with
`replacements` off. None gave a wrong sum, but about one in seven [ended early](firewall-ends-a-job-without-replacements.md). [A long
rejection](long-firewall-loses-the-state.md) is still open too.
