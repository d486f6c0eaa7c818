# `--via` hung with 341 of 512 hosts started

**Found by** an independent check as ordinary users.

**How it showed.** Under `ulimit -u 1024` it neither went on, ended, nor heeded a signal.

**Cause.** Each host took two threads, and a failure waited for the hosts that had started.

**Fix.** One thread polls all connections. No launcher gets its handover until all are open, and a failure closes them.

**Test.** The reproducer.

**Cost.** A signal is passed on up to 50 ms later.
