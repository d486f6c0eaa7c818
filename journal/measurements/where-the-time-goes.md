# Where the time goes, on separate machines

## The questions

Each was written before its run.

1. Does `testing/fleet` wire its rails and form a job on separate machines? Four machines answer that.
2. With rows that need lasting evidence, and memory as a budget, do both shapes of the main job run on hosts of 8 GB, and how far from the limit?
   What do the hosts wait for, by the agents' own records? 192 machines showed every fault of one group before, so they should do.
