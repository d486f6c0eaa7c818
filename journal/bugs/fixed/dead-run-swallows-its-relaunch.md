# A run that had lost its majority swallowed its own relaunch

Status: fixed

**How it showed.** Two of three hosts died, and the job was launched again host by host. A minute later, 69 starts had raised `NoQuorum` or `Timeout`,
and none had worked.

**Cause.** The new agents could never be admitted, but their ranks counted as news that the job lived. So the old agent stayed, and took its host's
new rank too.

**Fix.** Without a majority, news of ranks from outside the view doesn't count. If no step can follow either, the agent keeps new ranks waiting until
it has gone. For that, an idle host must know whether it has a majority: one that had missed some answers to the last liveness round used to believe
for ever that it had none.

**Test.** `a_run_that_has_lost_its_majority_lets_go_of_its_relaunch`, in `crates/protocol/tests/membership/failures.rs`.

**Cost.** A rank that is restarted alone into such a run waits for a new job until `timeout`, where it got `NoQuorum`.

**Attempts to break it.** An independent check tried long pauses, which look like dead hosts. It found that the fix [turned away restarted ranks that
the job needed](restarted-rank-waits-out-a-pause.md), which is fixed.
