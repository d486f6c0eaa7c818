# A C program whose `main` ended with `pthread_exit` never exited, and ignored SIGTERM

Status: fixed

**How it showed.** An independent check attacked [the thread that frees memory](idle-ranks-keep-freed-results.md), which brought this bug. A program left `main` with `pthread_exit`
while its communicator was open, as one does that closes it in an exit handler. Only SIGKILL ended the process. No sum was wrong.

**Cause.** Such a process ends with its last thread. Ours stayed, and it blocks every signal.

**Fix.** That thread ends once the main thread has, which it sees in `/proc`. Where that is not mounted, it ends at once. The exit handlers may then run on it, so `close()` doesn't wait for a thread that has done its work.

**Test.** `test_a_program_ends_with_its_last_thread_though_its_communicator_is_open` and `test_a_program_ends_with_its_last_thread_where_proc_is_not_mounted` in `tests/test_c.py`.

**Cost.** Such a program exits up to a second later, and its other threads free memory only in their calls. So does any rank without `/proc`. The thread for asynchronous calls still lasts until the close, as it always has, but takes signals.

**Attempts to break it.** An independent check ran 20 C programs. These exited with 0: `init` or `close` on another thread, also after `main` had ended, a fork from either thread, a process that is not dumpable, a deleted program file,
and process 1 of a new pid namespace, with its own `/proc` or the outer one. The thread stayed for as long as `main` ran. One case still hung, where `/proc` was not mounted, and is the second test.

A second check attacked that mend, with 13 runs without `/proc`: a close at once, later, on another thread or just as the thread ends, a fork after it has ended, `init` after `main` has ended, no close at all, `chroot`, and `/proc` coming back.
One more called `chroot` with `/proc` mounted. All exited with 0, and the first case hung again without the mend. But [an idle rank without `/proc` keeps old results](../open/an-idle-rank-without-proc-keeps-freed-results.md).
