# A host that was given up took the job back

Found by an independent check of the launcher.

**How it showed.** Three hosts booted, gave a fourth up, and trained to 190. When it was heard again, all went back to its 38. A spare that held nothing sent a job back to 0.

**Cause.** Hosts that have booted count generations and restarts anew, so the older run had the greater numbers.

**Fix.** Numbers are compared only within a lineage, and a host changes its lineage only on proof that the other is newer. See [electors-and-lineages](../../design/electors-and-lineages.md).

**Test.** In the simulator's `regressions/lineages.rs`, `a_host_that_was_given_up_does_not_take_the_job_back` and `a_formation_prefers_the_lineage_with_enough_hosts_to_greater_numbers`, each with a mutation. `test_what_a_host_saves_after_it_was_given_up_is_not_resumed`, and both reproducers.

**Cost.** The returning host's ranks may start again. If two lineages hold a state and neither has enough hosts left, the job waits for the operator.
