# After one long stall, launchers never restarted a rank again

**Found by** an independent check of the core and its memory limits.

**How it showed.** They had said that they found no job, though it then went on.

**Cause.** That verdict was final.

**Fix.** An agent takes it back once it votes in a run that is well.

**Test.** Its reproducer.

**Cost.** None.
