# An outage that outlasted `timeout` ended every rank, unsaved

**Found by** an independent check of the known bugs (K4), and an independent check of the promises under faults (A1).

**How it showed.** Under the manual's own loop, every rank got `NoQuorum` in its body and exited. No process had been harmed, and the job began again from its last checkpoint, or from 0.

**Cause.** A timeout was raised whatever the rank held, and a rank saved only while it waited to enter.

**Fix.** `client/overdue.rs`: under a launcher, a holder gets a timeout only with a receipt, which is its shard on the disk or its agent's word that the job has passed it. With a folder it gives its attempt up and saves. Without, it waits on and says so.

**Test.** Both reproducers, and the tests of timeouts in `tests/launcher/test_last_copy.py`.

**Cost.** A stalled job with no folder holds its machines until someone ends it. With one, the error comes `patience` later.
