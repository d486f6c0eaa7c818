# A very high `max_missing` needs more hosts to start

Status: open

**Found by** an independent check of the fixes to formations.

**How it shows.** Six of eight hosts are launched with --new and a `max_missing` of 4. They never start. With --control `max_missing` is 3, and they do.

**Cause,** from reading: `may_close` in count.rs.

**Test.** `tests/reproducers/histories/new_job_waits_for_a_quarter_of_its_hosts.py`, expected to fail.
