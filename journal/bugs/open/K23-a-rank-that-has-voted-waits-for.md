# With no checkpoints, a rank that has voted waits for ever if the job finishes without it

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A host is paused just after its rank has voted, and the job finishes without it. Once awake, it waits for ever. P6, P51, P61.

**When.** A host is paused or cut off just after its rank has voted, and the job finishes without it. It waits **for ever**, and holds its node. At 2e0c33d it got `NoQuorum`. The known issues say only "until `timeout`".

**Fixed for a job with a folder.** Ranks that close [leave their count there](../../design/the-folder-as-a-fence.md). If that is ahead of a stalled host's, and the folder shows no live rank elsewhere for all of `timeout`, its ranks get `Closed` and its launcher ends: `known/voted_rank_outwaits_a_job_with_a_folder.py`. If the others had in fact failed for good, this gives up a state that is at most one interval newer than their last checkpoint.

**Why no fix is possible without one.** Take two executions. In both, the host is paused after its vote, and wakes to find that every peer refuses connections. In the first the job has finished. In the second the peers were killed, and this rank has the last copy, which their next launchers will ask for. It sees the same in both, and must stay in the second. The peers of the first can't stay to tell it, since the pause may last any time.

**Test.** `tests/reproducers/known/voted_rank_outwaits_its_finished_job.py`, expected to fail.
