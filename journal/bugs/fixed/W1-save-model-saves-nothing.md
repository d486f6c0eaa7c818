# `save_model` saved nothing beside the script's own configuration

- **Found by** an independent check of the adapters' fixes.
- **Seen.** Exit 0 and no weights, while the other rank was in `dist.barrier()`.
- **Cause.** A writer that could not confirm its membership took any recent file for another rank's save.
- **Fix.** Such a save must include the weights or the largest file. Unless the writer knows that it is cut off, it must include every file.
- **Test.** Its reproducer.
- **Cost, and what is left.** A script that has just written all of the same files itself still keeps those, with a warning.
