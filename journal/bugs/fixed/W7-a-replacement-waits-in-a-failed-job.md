# A replacement waited at a barrier of a job that had failed

- **Found by** an independent check of the adapters' fixes.
- **Seen.** The launcher had not ended after 60 s.
- **Cause.** It watched only for its host's first rank.
- **Fix.** Every 2 s it makes a call in a group of its own, whose error says whether the job has ended. A peek for messages was tried first, and hears nothing of the end.
- **Test.** Its reproducer.
- **Cost, and what is left.** None.
