# A borrowed result that was kept pinned 256 MiB more after each idle spell

Status: fixed

**How it showed.** An agent's resident memory went 522, 779 and 1,035 MiB over three bursts. With the fix it is 522, 524 and 524.

**Cause.** An idle arena was closed, but never became empty, and each burst made a new and larger one.

**Fix.** An arena stays open while it holds a result from before the last sweep. See [idle-spells](../../design/idle-spells.md).

**Test.** `results_that_are_kept_through_idle_spells_share_one_arena` and `kept_results_never_make_memory_grow_with_the_number_of_idle_spells` in
`crates/agent/src/memory/results/tests.rs`.

**Cost.** A kept result still holds the pages of one peak, which later results use again.

**Attempts to break it.** An independent check only ran its tests again.
