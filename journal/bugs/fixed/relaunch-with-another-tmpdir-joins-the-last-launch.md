# A second launch of one command joined the first if it had another `TMPDIR`

Status: fixed

**How it showed.** In an attempt to break [the fix for two launches](two-launches-are-one-job.md). A host that had finished the first launch began
the second, whose rank joined the first as a replacement.

**Cause.** The file that names the finished run was in the first launch's temporary directory.

**Fix.** It goes to `/tmp` whatever `TMPDIR` says, and to the temporary directory only if that fails.

**Test.** `tests/test_two_launches.py`: `test_one_command_twice_in_turn_with_another_temporary_directory`.

**Cost.** A file of a few bytes in `/tmp`. Launches in containers that share no `/tmp` still don't see each other's. Nor do two that run at once with
different `TMPDIR` refuse each other.

**Attempts to break it.** An independent check read the fix and reran its test, and found nothing.
