# With another library inside, a hung rank outlasts the hang timeout

Status: open

**Found by** an independent check of whole jobs.

**How it shows.** A rank hangs at the end of its body, and its mate has voted. It is neither named nor killed until `timeout`. P100.

**Test.** `tests/reproducers/histories/hung_rank_with_gloo_inside_is_never_killed.py`, expected to fail.
