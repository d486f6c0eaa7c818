# SIGTERM during an agent's pause saved nothing

**Found by** an independent check of the core and its memory limits.

**How it showed.** After 5 s the launcher ended a shard's only holder.

**Cause.** A timer stood in for the agent's word.

**Fix.** In a job with a folder the launcher waits on, and says so.

**Test.** Its reproducer.

**Cost.** An agent that stays frozen holds SIGTERM back until the scheduler kills, or SIGINT.
