# A kill in `on_commit` leaves its file unwritten

Status: open

**Found by** an independent check of `Replica`.

**Test.** None yet.
