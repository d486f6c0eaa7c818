# Accelerate's save hooks ran with no heal or save

- **Found by** an independent check of the adapters' fixes.
- **Seen.** A hook's pointer to the latest checkpoint named a deleted folder.
- **Cause.** The check at a loop's start, and the copy at its end, saved as a heal does.
- **Fix.** They use `Progress.save_unseen`, which leaves the hooks out.
- **Test.** Its reproducer.
- **Cost, and what is left.** A replacement that runs the lines after an earlier loop lacks what only those hooks hold, as in the last release. Heals and automatic checkpoints still run them.
