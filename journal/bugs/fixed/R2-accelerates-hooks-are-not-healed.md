# What Accelerate's hooks save was not healed

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** A moving average had a loss of 0.875 for 0.237.
- **Cause.** A heal carried only registered objects.
- **Fix.** If the script has a hook for loading, a heal runs both kinds on a temporary folder.
- **Test.** Its reproducer.
- **Cost, and what is left.** The hooks for saving also run as a loop begins and ends, and for each automatic checkpoint.
