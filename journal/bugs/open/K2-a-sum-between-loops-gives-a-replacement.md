# A sum between loops gives a replacement its own input

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A sum between two loops returns a replacement's own input, with only a warning. The second loop then trains wrongly. P2, P67, P105.

**When.** One kill, defaults. `dist.all_reduce` between two loops returns a replacement's own input, 101 for 201, with a warning. Other weights, exit 0. The same call before the first loop is refused; this one isn't.

**Fix to try.** K1's kind. Record small results and replay them. Refuse large ones in the healthy run.

**Test.** `tests/reproducers/known/replacement_skips_a_sum_between_loops.py`, expected to fail.
