# A start that had failed once went on failing, with a false error, while ranks were restarted

Status: fixed

**How it showed.** A second process claimed rank 0 for a moment, and the start failed, as documented. Ranks that were restarted a second after each
failure then got "two processes claim rank 0" for as long as they tried.

**Cause.** The failure had no end. Each refused rank renewed its agent's life, and that agent passed the failure to every new one, which passed it
back later.

**Fix.** A failure carries its age, and is told for 3 s from when any agent first found it. Later ranks wait for a new agent. A timer for each agent
would not do, since they infect each other.

**Test.** `a_failed_start_ends_although_ranks_keep_coming` in `crates/protocol/tests/membership/start.rs`.

**Cost.** A new wire version. A rank that comes more than 3 s after the failure, when the others have gone, gets `Timeout` and not the cause. It did
before too, unless earlier ones had kept an agent alive.

**Attempts to break it.** An independent check only read the fix and ran its test, and found nothing.
