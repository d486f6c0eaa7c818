# A view change can't be made if the job's groups take over 1 GiB to list

Status: open

**How it showed.** In a test of the agreement alone, a report of 65,536 groups of 4,096 ranks each is ignored. No whole job of that size has been run.

**Cause.** Every host gathers all reports, and `MAX_REPORT_BYTES` bounds what peers can make it hold. A group counts with 4 bytes for each rank.

**Fix.** None yet. A higher bound only moves the limit. Removing it needs a view change in which each host hears only of its own groups.

**Test.** `still_open_a_report_of_over_a_gibibyte_is_ignored` in `crates/protocol/tests/membership/open.rs`.

**Cost.** Such a job waits until `timeout` at its first fault. No sum is wrong.
