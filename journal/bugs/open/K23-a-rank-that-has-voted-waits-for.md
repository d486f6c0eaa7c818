# A rank that has voted waits for ever if the job finishes without it

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A host is paused just after its rank has voted, and the job finishes without it. Once awake, it waits for ever. P6, P51, P61.

**When.** A host is paused or cut off just after its rank has voted, and the job finishes without it. It waits **for ever**, and holds its node. At 2e0c33d it got `NoQuorum`. The known issues say only "until `timeout`".

**Fix to try.** End the wait at `timeout` as Ctrl-C does, if every peer refuses connections. Or leave the verdict where a late host finds it.

**Why that fix was turned down.** Every peer also refuses connections if all of them have been killed, or a firewall resets. This rank then has the last copy, and an error would end it. So the wait may end only on a verdict, which needs a store that outlives the job. The folder could keep one, and that is not tried yet.

**Test.** `tests/reproducers/known/voted_rank_outwaits_its_finished_job.py`, expected to fail.
