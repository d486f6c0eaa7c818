# A log file that could not be opened, or a wrong level, was ignored in silence

Status: fixed

**How it showed.** With `DRIFTSUM_LOG_FILE` in a folder that didn't exist, nothing said why there was no file. `DRIFTSUM_LOG=warning`, as Python spells it, silenced every warning.

**Cause.** Both errors were dropped, and any word that is no level was taken for the name of a module.

**Fix.** The agent warns, and uses the default. It doesn't refuse, since a job is worth more than its log.

**Test.** `test_a_setting_that_cannot_be_used_is_reported_and_warnings_go_on` in `tests/test_agent_log.py`.

**Cost.** None known.

**Attempts to break it.** An independent check only read the fix, and found nothing.
