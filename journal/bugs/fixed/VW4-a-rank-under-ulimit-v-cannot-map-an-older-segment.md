# A rank under `ulimit -v` retries for ever if it can't map an older segment

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** A job made hundreds of attempts, past `timeout` and with no error. The rank's result lay in a segment that was made for other ranks, or before the rank came, or the rank had used up its addresses since the call.

**Cause.** B8's fix looks at the limits only as a segment is made. A failed `mmap` was still `AgentLost`, which an iteration absorbs and doesn't count.

**Fix.** The rank counts its failures to map a result. The fifth in one iteration is its own `OutOfMemory`, which leaves the block. The first four are tried again, since a new connection begins with nothing mapped, and the rank may hold the job's only state.

**Cost.** None in a healthy run. Outside a transactional job the call raises `AgentLost`, with that cause, as before.

**Test.** `tests/reproducers/core/rank_under_ulimit_v_cannot_map_an_older_segment.py`.
