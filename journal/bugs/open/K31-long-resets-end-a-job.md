# Long resets end a job whose ranks all live

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** With `replacements` off, a firewall resets one host's connections for longer than `patience`. The job ends. P34, P126.

**Cause.** [A dead agent's machine sends the same packets](../fixed/firewall-ends-a-job-without-replacements.md). To wait for a witness would make such a death cost all of `timeout`.

**Test.** `tests/reproducers/histories/long_resets_end_a_job_whose_ranks_live.py`, expected to fail.
