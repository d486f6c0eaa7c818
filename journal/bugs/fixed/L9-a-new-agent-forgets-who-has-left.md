# A new agent forgot who had left

Found by an independent check of the launcher.

**How it showed.** A job that was drained to one host stalled when its agent died. A program's second job waited for hosts that had left during its first.

**Cause.** Deaths lived only in the agent.

**Fix.** The launcher keeps the electors, for the next agent and the next job. See [electors-and-lineages](../../design/electors-and-lineages.md).

**Test.** Both reproducers.

**Cost.** None.
