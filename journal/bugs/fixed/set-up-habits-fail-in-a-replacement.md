# `trunc_normal_`, a barrier before the loop, or a learning rate from NumPy made every replacement fail

Status: fixed

**How it showed.** Such a script passed a healthy run, and could never take a rank back.

**Cause.** A replacement left out only a short list of the set-up's collectives, and was alone in the others. And a heal refused NumPy's numbers.

**Fix.** A replacement leaves out barriers, and every collective that DDP, FSDP2 or a DTensor makes before the first iteration. A heal takes NumPy's numbers and arrays, and each rank tries one on itself at the start.

**Test.** `test_a_script_sets_up_logs_and_evaluates_while_a_replica_comes_and_goes` in `tests/test_replica_habits.py` has all three.

**Cost.** None known.

**Attempts to break it.** An independent check replaced a rank of an HSDP job whose set-up had `trunc_normal_`, `full_tensor`, three kinds of barrier, and settings and a schedule from NumPy. The replicas ended alike.
