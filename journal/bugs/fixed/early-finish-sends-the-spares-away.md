# One rank that exits with 0 early sent the spares away

Status: fixed

**How it showed.** By reading, and then in the launchers' simulation. The job could go on without that rank, but no dead host was replaced any more, and
`--restart-job` started nothing again.

**Cause.** Launchers took the first success for the end of the job.

**Fix.** At the usual end, hosts finish one by one while a rank still saves the model. A spare must not take those hosts' places, and the job must never
start again. Only a commit beyond the count at which a rank has finished shows that the job goes on. So launchers gossip two counts for each job of the
agents: the furthest finish, and the furthest commit. Both only grow, and the job has finished unless the second is the higher. Spares stay until the
last host has gone.

A launcher that exits says whether its ranks have finished. If so, no spare takes its place before a whole restart, and the others ignore the next
launcher on its host, which belongs to another launch. That one also ignores them, by the note that its predecessor leaves.
[Where no commit shows that the job goes on](early-finish-with-no-commit-after-it.md), the bug remains.

**Test.** `tests/test_early_finish.py`, whose first two tests fail without the fix. `crates/cli/src/run/gossip/tests.rs`:
`after_an_early_finish_a_spare_takes_only_a_dead_hosts_place`, and the four that follow it.

**Cost.** The gossip has changed, so the wire version is 43. A spare of a transactional job exits with the last host, and no longer with the first. If a
host dies on which only some ranks had finished, the spare starts all of them. A whole restart needs a spare for each host that has left.

**Attempts to break it.** An independent check ran real launchers in network namespaces. The job went on rightly after cuts around the early finish, and after the death or draining of a host on which one of two ranks had finished.
A second launch on the finished host stayed out of the first, also through a whole restart, and then ran by itself. But [the other ranks of such a host were never restarted](early-finish-ends-its-hosts-restarts.md), which is now fixed too.
