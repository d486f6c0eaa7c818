# 30,000 open tags freeze the agent

Status: open

**Found by** an independent check of the data path.

**How it shows.** Rank 1 posts 30,000 receives with a tag each, which is under half of the documented limit. Then all ranks make sums, and rank 0 sends the messages. There is no fault, so all of that must complete, and nobody may be dropped (P94, P34). --control: the same messages on 10 tags.

**Cause,** from reading: `follow_step` (crates/protocol/src/stragglers/mod.rs:270) calls `self.arrivals.retain(..)`, which walks every group's entry, once for each group. So a scan is quadratic, and is due again as soon as it ends. `perf` put 70% of all samples in `poll_scan`. The existing test has about 200 tags open at a time.  **Fix.** Prune `arrivals` once a scan. Set the next scan from the *end* of this one, so that no scan can take the whole loop. Test with the documented number open at once.  **Elsewhere.** The client walks all its calls in `any_is_watched` and `any_is_promised` (calls.rs:175), and in `handle_timeout`. It also sends a `Probe` for every open group each 100 ms (collectives.rs:354).

**Test.** `tests/reproducers/datapath/many_open_tags_freeze_the_agent.py`, expected to fail.
