# `init` ran an agent that another user had planted, and gave it the token

Status: fixed

**How it showed.** With a checkout or a program in `/scratch/alice`, another user's `/scratch/bin/driftsum` or `/scratch/driftsum` ran as
the job's owner. `driftsum sim` did the same with a `driftsum-testing` beside it.

**Cause.** The searches guess at folders near the installation, and took any file that they found.

**Fix.** A guessed file must belong to this user, to root, or to the installation's owner. In Python so must its folder. The lab takes the
`python3` beside it only if the two have one owner, which has no test. The `PATH` and `DRIFTSUM_AGENT` are the user's own choice, and are
not checked.

**Test.** The tests named `..._that_another_user_has_planted` in `tests/test_secrets.py` and `tests/test_c.py`.

**Cost.** An agent that a third user has installed is found only through the `PATH` or `DRIFTSUM_AGENT`.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
