# A repaired host lacked the launch's variables

**Found by** independent checks of the launcher and of the operator's tools.

**How it showed.** The printed line gave `Mismatch`, for lack of `DRIFTSUM_CHECKPOINTS`. Without a variable of the program's own, the host's other results were summed in silence.

**Cause.** A repair sent the variables of the shell in which it was typed.

**Fix.** The launch's record keeps its directory and variables, and a repair sends those. If it finds no record, it says so.

**Test.** The reproducer, and `test_a_repaired_host_gets_the_variables_of_the_launch`.

**Cost.** The variables are on disk beside the token while the job lasts. A repair can add a `DRIFTSUM_*` setting, but change none.
