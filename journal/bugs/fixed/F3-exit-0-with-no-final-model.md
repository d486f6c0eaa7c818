# A job exited with 0 and no final model

- **Found by** an independent check of the frameworks.
- **Seen.** Rank 0's replacement needed 65 s, and only rank 0 saves.
- **Cause.** The end of training waited 60 s, and the launcher forgives a rank that is out.
- **Fix.** It waits `timeout` for rank 0. After that the others finish the script, so that they may save, and then fail.
- **Test.** Its reproducer.
- **Cost, and what is left.** If rank 0 is out at the end, the job may wait `timeout` for other ranks too.
