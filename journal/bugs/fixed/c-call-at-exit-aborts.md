# A C call from an `atexit` handler aborted the process

Status: fixed

**How it showed.** A last barrier with a report, in such a handler, ended every rank with SIGABRT. So did any call that failed there.

**Cause.** The report's arrays and the last error are thread-local, and `exit` destroys those first.

**Fix.** They have no destructors.

**Test.** `test_calls_work_in_an_atexit_handler` in `tests/test_c.py`.

**Cost.** A thread that ends leaks its last report and error text.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
