# Under a default ACL, others could read the Slurm recipe's token

Status: fixed

**Found by** an independent check of ordinary users and schedulers.

**How it showed.** `~/.driftsum/1.env` had mode 640, and the job answered another user who loaded it.

**Cause.** The recipe relied on `umask 077`, which Linux ignores below a default ACL.

**Fix.** `install` makes the folder and the empty file with their modes before the token is written.

**Test.** `tests/reproducers/operators/slurm_recipes_token_is_readable_under_a_default_acl.py`.

**Cost.** None.
