# Nobody averaged a DDP in `state` outside a body

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** A probe that was fitted after the loop differed between the ranks.

**Cause.** T13's fix turned its reducer off for the life of the process.

**Fix.** It is off only in a body. Its flag for broadcasting buffers stays cleared, or a replacement's first forward would make a call that the others don't.

**Test.** The reproducer.

**Cost.** None.
