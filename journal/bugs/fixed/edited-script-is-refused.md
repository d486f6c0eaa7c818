# A right script was refused if its file was edited while it started

Status: fixed

**How it showed.** A script caught `Aborted` around its call, but its file held other text by the first body. It got the `ConfigError` for an uncaught call. No release had this.

**Cause.** [That refusal](own-call-in-a-loop-kills-survivors.md) looked for a `try` at the running line's number, in the file as it was by then.

**Fix.** It refuses only if the file compiles to the code that is running.

**Test.** `test_a_script_is_not_judged_by_a_file_that_was_edited_after_its_start` in `tests/test_replica_own_calls.py`.

**Cost.** A script whose code is rewritten as it is imported is no longer refused for that mistake.

**Attempts to break it.** An independent check found nothing by reading. A second ran the refusal on a right script whose file was changed in 13 ways after the start: its `try` or `with` was taken out, its lines moved,
and it was cut short, emptied, deleted, made binary or a folder, or cached with other text. None was refused, and a wrong script still was after a comment had been added. A file that became one sum of 20,000 terms raised `RecursionError`,
but Python can't run that file either. Without any edit, [a call in the head of a `with` is refused](a-call-in-the-head-of-a-with-is-refused.md).
