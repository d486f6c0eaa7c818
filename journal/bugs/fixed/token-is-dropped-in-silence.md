# An empty token, or one that is not UTF-8, gave a job with no secret

Status: fixed

**How it showed.** After `DRIFTSUM_TOKEN=$(cat missing-file)`, `driftsum run` made no token, and the job answered a caller who had none.
Random bytes were dropped too, in any setting.

**Cause.** The launcher asked only whether the variable existed. The client took a value that it couldn't decode for unset.

**Fix.** The launcher takes an empty variable for unset: it makes a token on one machine, and refuses to start on several. The client
refuses any setting that is not UTF-8, and `token=""` no longer overrides the variable. Without our launcher an empty token still counts as
none, as documented, but rank 0 says so.

**Test.** `tests/test_secrets.py`, and `an_empty_argument_does_not_override_the_launchers_token` in `crates/driftsum/src/options.rs`.

To try it by hand, ask as another user: `driftsum status` finds the token that your own launcher has made.

**Cost.** None known.

**Attempts to break it.** The script that first showed this still reports it for an empty token, and an independent check found the script
at fault. It asks with `driftsum status` as the job's owner, which now reads the token from the launcher's own folder. With another `TMPDIR`
and `HOME` the same user is turned away, and so is another user.
