# Two drains counted on one spare

**Found by** an independent check of a job's life.

**How it showed.** Both were granted, and the job stalled.

**Cause.** The free spares were compared only with the hosts that leave in the present view.

**Fix.** Places that are vacant or silent already count too.

**Test.** Its reproducer.

**Cost.** A drain may be refused while a spare is about to fill another place.
