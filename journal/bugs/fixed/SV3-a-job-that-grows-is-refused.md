# A job that grew was refused for its host's own argument

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** A job of one host, with `--node-rank 0`, resumed on two. The host with `--node-rank 1` started first, and got `ConfigError`.

**Cause.** The folder knows only whether the earlier run's arguments differed among its ranks.

**Fix.** `--node-rank`, `--machine-rank` and `--local-rank`, also with `_`, are no part of the digest.

**What is left.** A host's own argument of another name is still refused, until `.arguments-*` is deleted: `folders/job_that_grows_is_refused_for_an_unusual_argument.py`, expected to fail. To compare only rank 0's would let the others begin on another experiment's state ([K21](K21-a-script-with-other-arguments-resumes-another.md)), which is worse. A whole fix must compare as the job forms.

**Test.** `tests/reproducers/folders/job_that_grows_is_refused_for_its_hosts_own_argument.py`.
