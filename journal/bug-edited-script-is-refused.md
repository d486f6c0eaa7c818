# A right script was refused if its file was edited while it started

Status: fixed

**How it showed.** A script caught `Aborted` around its call, but its file held other text by the first body. It got the `ConfigError` for an uncaught call. No release had this.

**Cause.** [That refusal](bug-own-call-in-a-loop-kills-survivors.md) looked for a `try` at the running line's number, in the file as it was by then.

**Fix.** It refuses only if the file compiles to the code that is running.

**Test.** `test_a_script_is_not_judged_by_a_file_that_was_edited_after_its_start` in `tests/test_replica_own_calls.py`.

**Cost.** A script whose code is rewritten as it is imported is no longer refused for that mistake.

**Attempts to break it.** An independent check found nothing, by reading only.
