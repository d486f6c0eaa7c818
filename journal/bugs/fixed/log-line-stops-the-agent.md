# Writing a line of the log killed or stopped the agent, or ejected a rank

Status: fixed

**How it showed.** With the log and standard error on a full disk, the agent died at its first warning. With a terminal that nobody read, it blocked.
Ranks that were started with `2>&-` were ejected. The tests found two more: a log at `ulimit -f` killed the agent by SIGXFSZ, and a file that such a
rank had opened as descriptor 2 got the agent's lines among its data.

**Cause.** The loop's own thread wrote the log, and `tracing` reports a failed write by `eprintln!`, which panics or blocks. And a rank handed over
descriptor 2, whatever that was: even its own socket to the agent.

**Fix.** Lines go through a bounded queue to a thread that writes them, and the queue never fails or waits. SIGXFSZ is ignored. A rank fills closed
standard descriptors with `/dev/null` before it connects, and hands over descriptor 2 only if that is not closed on `exec`, as a file that Python or
Rust has opened is.

**Test.** `tests/test_agent_log.py`.

**Cost.** One more thread. An agent that is killed may lose its last lines, and one whose log is stuck ends a second later. Not covered: a file that C
code has opened as descriptor 2 without `O_CLOEXEC` can't be told from standard error. And the loop still closes a rank's standard error when the rank
leaves, which may wait if that is a file on a hung NFS server.

**Attempts to break it.** An independent check read it and ran its tests. It found only that [bad settings were ignored in silence](log-settings-are-ignored-in-silence.md).
