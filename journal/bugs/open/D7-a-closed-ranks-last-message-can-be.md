# A closed rank's last message can be lost

Status: open

**Found by** an independent check of the data path.

**How it shows.** Rank 0 runs out of work, posts a last message for rank 1 and closes, with no error. The others go on without it, as `max_missing` allows, and rank 1 then receives. It is due to get the message, since rank 0 had called that step (P49). --control: rank 1 receives before the others' next sum.

**Cause,** from reading: Any group's step that needs a closed rank has it dropped (stragglers/mod.rs:338), and the new view discards its calls in *all* groups (ranks/mod.rs:434). `drain` (crates/driftsum/src/session/lifecycle.rs:221) hides that the close ran out of time.  **Fix.** Keep a closed rank in each group until the steps that it has called there have ended. At the least, `close()` should raise or log if it leaves calls unfinished.  **Elsewhere (inferred).** A subgroup's sum or broadcast. A last message that takes over `patience` on a slow link.

**Test.** `tests/reproducers/datapath/closed_ranks_last_message_is_lost.py`, expected to fail.
