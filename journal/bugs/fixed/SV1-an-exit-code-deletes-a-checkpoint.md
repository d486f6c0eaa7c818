# A rank's exit code deleted the checkpoint that another host had confirmed

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** Two hosts were pre-empted in turn, and their SIGTERM handler ended in `sys.exit(1)`. The job began again from 0.

**Cause.** A rank saved as its program ended, and deleted that checkpoint if the exit code showed a failure. It knew its own file only by the CRC, which all replicas share.

**Fix.** Both that save and the deletion are undone.

**Cost.** [B7](B7-only-close-saves-after-sigterm.md) is open again. It loses only the commits after a notice.

**Test.** `tests/reproducers/folders/handlers_exit_code_deletes_the_confirmed_save.py`.
