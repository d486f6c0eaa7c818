# Outside `driftsum run`, `sys.exit(1)` counted as leaving on purpose again

Status: fixed

**How it showed.** By trying to break [the close after an error](closing-after-an-error-ends-the-job.md), whose fix had caused it. Under another launcher, a rank
called `sys.exit(1)`, and its peer got `TooManyMissing` where it should have waited for the replacement. No release had the fault in this form, but see
[the original one](exit-1-ends-the-job.md).

**Cause.** Any later close said the goodbye that was waiting for the exit code. And the interpreter drops the communicator before it exits, which closes it.
So does a `__del__` that calls `close()`, under any launcher.

**Fix.** Once the exit has begun, only its code decides.

**Test.** `test_exit_1_is_a_crash_under_another_launcher_too` in `tests/test_closing_after_errors.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ended a rank with success in five ways, each with and without a finalizer that closes. The peer was told every time.
