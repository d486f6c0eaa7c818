# A host that woke from a pause vouched for a silent one

**Found by** the simulator, in seed 34000002386.

**How it showed.** After a short cut, most hosts were paused. One that woke took a host that was still paused for clogged, and the job waited 5 s for that one.

**Cause.** Evidence of a clog counts for longer the longer the clog has lasted. A host that finds it was stopped resets that span, but it reset it to its last evidence. If it read its late acks only afterwards, the span covered the whole pause.

**Fix.** The span begins when the host wakes, whichever comes first.

**Test.** That seed, which is among those of `no_run_begins_from_less_than_the_job_has_saved` on 25 cores or more.

**Cost.** None.
