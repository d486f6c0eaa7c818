# A kill in a pass over the training loader, between two phases, ended the job

- **Found by** an independent check of the adapters' fixes.
- **Seen.** Exit 86.
- **Cause.** The pass was shared out, and could not be repeated.
- **Fix.** W9's: every rank reads all of it.
- **Test.** Its reproducer.
- **Related.** [The same inside an epoch](W10-a-kill-in-an-epochs-second-pass.md).
