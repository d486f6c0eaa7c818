# A pre-empted host took a hung rank for a copy

**Found by** an independent check of a job's life.

**How it showed.** It left without saving. The hung rank then had the last copy, so it was never killed, and the job never went on.

**Cause.** Any current rank counted whose agent answered.

**Fix.** The host asks the staying holders in turn, by the message `Heir`. Only one that has the state and waits to enter says yes. After 2 s without a yes, its own rank saves. That alone left the job stalled, so the host also tells them of the file, and a hung rank may then be killed.

**Test.** Its reproducer. The simulator's cases of notices check that a healthy job still saves nothing.

**Cost.** A round trip, and a new wire version. Without a folder, a drain is refused if every other holder is busy for `patience`.
