# `driftsum drain` waited for ever for a host that had died

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** The host lost power during its drain. The command still waited after 12 minutes.

**Cause.** A drain has no read timeout, and nothing probed the connection.

**Fix.** TCP keepalive ends the wait after 18 s of silence.

**Test.** `core/drain_waits_for_ever_for_a_dead_host.py` in `tests/reproducers`.
