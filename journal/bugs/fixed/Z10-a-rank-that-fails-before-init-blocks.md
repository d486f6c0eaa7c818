# A rank that fails before `init` blocks a spare

Status: fixed

**Found by** an independent check of the fixes that keep a last copy.

**How it shows.** One of a host's two ranks always fails as it starts, as on a bad GPU. A spare is free. The spare must take the host's place. In the control both ranks of that host fail.

**Fix.** Before the first run no agent knows of spares, so the launcher kept its place. It now leaves if the hostfile has spares, another of its ranks waits in `init`, and no run is known.

**Cost.** None: no rank has a state yet.

**Test.** `tests/reproducers/copies/unfit_host_at_the_start_blocks_a_free_spare.py`.
