# Datagrams that were recorded during one launch could restart a later one

Status: fixed

**How it showed.** By reading, and then in the launchers' simulation. A datagram from run 1 of an earlier launch made a healthy job kill its ranks and
start again, even without `--restart-job`. Any user can collect such datagrams, by taking the UDP port of a launcher that is down.

**Cause.** The key depends only on the token and the job's name.

**Fix.** A launcher heeds only datagrams that hold its own random id. It answers any other with a greeting, which changes nothing.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `datagrams_of_an_earlier_launch_change_nothing`.

**Cost.** One more exchange when two launchers first meet, and a new format for their datagrams.

**Attempts to break it.** An independent check read it, and found no way across launches. A replay within one launch [kept a spare
waiting](replayed-gossip-keeps-a-spare-waiting.md), which is fixed.
