# With another library inside, a short cut loses the state

**Found by** an independent check of whole jobs.

**How it showed.** One host of each replica is cut off until spares have their places. The launchers kill all other ranks, and exit with 86. P60, P98, P109.

**Cause.** Only notices and drains knew that such a replica ends as a whole. Spares took a place, and launchers killed a rank, if each shard had another copy, though that copy was about to end too.

**Fix.** See [the design](../../design/tied-replicas.md). Silent hosts keep their places, a launcher counts only whole replicas, and all holders save once none is whole.

**Cost.** If a host of every replica has really died, and the rest can't save, the job waits for `driftsum evict` or `--give-up-after`. A rank that waits in the library for a dead host can save only after that library's timeout, and is not killed before. An offer has one more field.

**Test.** `tests/reproducers/histories/cut_of_tied_replicas_loses_the_state.py`, and beside it `cut_with_gloo_inside_loses_the_state.py` and `kills_in_all_tied_replicas_save_nothing.py`.
