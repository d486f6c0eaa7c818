# With another library inside, a short cut loses the state

Status: open

**Found by** an independent check of whole jobs.

**How it shows.** One host of each replica is cut off until spares have their places. The launchers kill all other ranks, and exit with 86. P60, P98, P109.

**Test.** `tests/reproducers/histories/cut_of_tied_replicas_loses_the_state.py`, expected to fail.
