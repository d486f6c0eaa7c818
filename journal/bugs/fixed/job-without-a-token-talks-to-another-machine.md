# A job without a token let another machine into its sums, if a seed's name resolved late

Status: fixed

**How it showed.** The seeds were `localhost` and a name that resolved after 4 s. A process at that address used the key that such a job derives from
its user id, and the rank got 667 from its own 1 and the stranger's 666.

**Cause.** Seeds were checked once, as the agent started. Those that resolved later were probed unchecked.

**Fix.** Every dial passes through the connector, which without a token dials only loopback, whoever gave it the address. A late seed on another
machine then gives the same `ConfigError` as an early one.

**Test.** `tests/test_no_token.py`.

**Cost.** None known.

**Attempts to break it.** An independent check only read the fix and ran its test, and found nothing.
