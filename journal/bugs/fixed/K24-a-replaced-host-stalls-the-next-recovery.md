# A replaced host stalled the next recovery

Found by an independent reading of the known issues, and a check of the promises.

**How it showed.** With four hosts and two spares, the second loss stalled the job for good, though a spare was free.

**Cause.** A formation counted every line of the hostfile.

**Fix.** A view or plan retires the hosts that it goes on without, and a spare that is silent for a minute. See [electors-and-lineages](../../design/electors-and-lineages.md). A plain job of two or three places still needs every elector, since one of its hosts can outlive the other.

**Test.** Both reproducers.

**Cost.** A view change, at a commit, whenever a spare comes or goes.
