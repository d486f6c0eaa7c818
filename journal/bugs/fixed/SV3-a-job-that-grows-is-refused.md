# A job that grew was refused for its host's own argument

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** A job of one host, with `--node-rank 0`, resumed on two. The host with `--node-rank 1` started first, and got `ConfigError`.

**Cause.** The folder knows only whether the earlier run's arguments differed among its ranks.

**Fix.** [Other arguments are no longer refused](K21-a-script-with-other-arguments-resumes-another.md). A first fix only left `--node-rank` and its like out of the digest, which still spares such a job a needless warning.

**Tests.** `tests/reproducers/folders/job_that_grows_is_refused_for_its_hosts_own_argument.py` and `job_that_grows_is_refused_for_an_unusual_argument.py`.
