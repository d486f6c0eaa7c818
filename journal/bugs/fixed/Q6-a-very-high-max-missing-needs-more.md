# A very high `max_missing` needs more hosts to start

Status: fixed

**Found by** an independent check of the fixes to formations.

**How it shows.** Six of eight hosts are launched with --new and a `max_missing` of 4. They never start. With --control `max_missing` is 3, and they do.

**Cause,** from reading: `may_close` in count.rs.

**Fix.** A run that forms with half of the ranks or fewer stops counting dead ones only until those that can commit are a majority. So no view is smaller than a commit, and the count is higher. The model of lineages has the same rule.

**Cost.** Such a run can't change its view with fewer hosts than can commit. Some layouts still need more hosts than at d2df974d: the model's `CountIgnoresClosed` shows that the old count splits six hosts with a `max_missing` of 3.

**Test.** `tests/reproducers/histories/new_job_waits_for_a_quarter_of_its_hosts.py`.
