# A false `evict` trained a finished job again

Status: fixed

**Found by** an independent check of the launcher's fixes.

**How it showed.** A host is cut off, and the operator evicts the two others there. Their leases refute that, and the host waits. They finish and remove their leases. The host then commits old iterations again, with other results.

**Cause.** Live leases only delayed an eviction, and a finished job left no sign in its folder.

**Fix.** A rank that closes the job leaves a note of how far it came. No run forms on the operator's word while that is further than the newest state on offer and the newest checkpoint. See [the design](../../design/the-folder-as-a-fence.md).

**Cost.** One empty file. A rank can't know its exit code as it closes, so one that fails after closing leaves the note too. A host that was cut off before that then needs the note deleted, as its log says, besides a true `evict`.

**Test.** `tests/reproducers/histories/refuted_evict_trains_a_finished_job_again.py`.
