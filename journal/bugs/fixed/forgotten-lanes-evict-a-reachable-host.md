# After a cut of over 2 s, both ends kept lanes that the other had forgotten, and a reachable host was evicted

Status: fixed

**How it showed.** In 5 of 30,000 simulator seeds, once its connections timed out as the agent's do.

**Cause.** Only a write shows that the far kernel has forgotten a connection, and a dead path's lanes were not written to for 10 s.

**Fix.** They are written to at every timeout.

**Test.** `a_dead_paths_lane_is_written_to_at_every_timeout` in `crates/protocol/src/transport/tests.rs`.

**Cost.** One small packet for each lane of a dead path, at each timeout.

**Attempts to break it.** None aimed at this fix. An independent check ran 37,500 fresh seeds across all families of the simulator, and none failed.
