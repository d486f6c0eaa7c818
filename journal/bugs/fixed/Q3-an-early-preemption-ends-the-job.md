# A pre-emption before the first commit ended the job

**Found by** an independent check of the fixes to membership.

**How it showed.** Under `--restart`, both hosts got SIGTERM between `init` and their first iteration. The spares exited with 86, though nothing was lost.

**Cause.** M9's fix lets spares go on only from a checkpoint. They hear of no commits, so they could not tell this job from one that had trained.

**Fix.** A host that leaves says whether it has released any commit. Spares may begin from nothing if every other seat has denied that in the present term. Trusting the spares' own count of 0 would bring M9 back.

**Test.** The reproducer. Those of M9 and Q4 show that a job which has trained still ends.

**Cost.** A new wire version. No message is longer.
