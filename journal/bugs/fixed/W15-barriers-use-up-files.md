# Each barrier of the set-up cost a file descriptor

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 1500 barriers under a limit of 1024 ended the job.
- **Cause.** The host's first rank kept a socket for each.
- **Fix.** It keeps one for each bit of the count that is set.
- **Test.** Its reproducer.
- **Cost, and what is left.** Barriers of different names still have a socket each.
