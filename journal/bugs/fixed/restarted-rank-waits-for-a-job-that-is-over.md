# A restarted rank could not learn that its job was over, and held its host for over 100 minutes

Status: fixed

**How it showed.** After `StateLost` on other hosts, or after the job had finished while its agent was dead, a rank waited for `timeout` and was
restarted, ten times.

**Cause.** Launchers did not talk. Once they gossiped, a job that began and ended between two ticks still looked as if it had never begun.

**Fix.** Launchers gossip that the job has failed or finished, and one that finishes also says that the job had begun. A launcher that was itself down
at the end, or that UDP does not reach, still hears nothing, and restarts its ranks as often as it was asked to.

**Test.** `tests/test_lasting.py`: `test_without_restart_job_all_hosts_end_and_the_spare_too`. `tests/test_launcher_verdicts.py`:
`test_a_host_that_comes_back_after_the_end_does_not_wait_for_the_job`. `crates/cli/src/run/gossip/tests.rs`:
`a_host_hears_the_end_of_a_job_that_was_shorter_than_a_tick`.

**Cost.** `--restart` on several hosts uses a UDP port.

**Attempts to break it.** An independent check confirmed the case that is left, which has [its own
page](launcher-that-missed-the-end-restarts-its-ranks.md). The rest was read only.
