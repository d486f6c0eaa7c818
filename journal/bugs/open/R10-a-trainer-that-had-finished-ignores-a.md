# A Trainer that had finished ignores a greater number of epochs

Status: open

**Found by** an independent check of other projects' bug reports.

**Test.** None yet.
