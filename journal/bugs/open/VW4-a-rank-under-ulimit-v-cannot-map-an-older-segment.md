# A rank under `ulimit -v` retries for ever if it can't map an older segment

Status: open

**Found by** an independent check of the promises.

**How it showed.** A job made hundreds of attempts, past `timeout` and with no error. The rank's result lay in a segment that was made for other ranks, or before the rank came, or the rank had used up its addresses since the call.

**Cause.** B8's fix looks at the limits only as a segment is made. A failed `mmap` was still `AgentLost`, which an iteration absorbs and doesn't count.

**Test.** `tests/reproducers/core/rank_under_ulimit_v_cannot_map_an_older_segment.py`.
