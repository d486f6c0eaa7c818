# A replaced launcher exited with 0 after a lost final save

**Found by** an independent check of a job's life.

**How it showed.** A host was ended while its rank wrote the model. Every launcher that followed exited with 0.

**Cause.** An agent with no record took its ranks to have been out since iteration 0.

**Fix.** A rank counts as out only if a commit is known to have followed it: `Post::most_reached`. And SIGTERM [no longer ends a final save](L4-a-leaving-host-kills-a-busy-rank.md).

**Test.** Its reproducer, and the test of a lost final save in `tests/launcher/test_last_copy.py`.

**Cost.** A launcher that comes only after the last commit reports an error, even if its place had long been empty.
