# What can a shared folder do against a false `evict` or `--new`?

**The problem.** The operator's word overrides the count. If it is false, two runs commit. Leases in the folder already delayed such a word, but only while they were renewed. Hosts that were paused woke and trained on, and a job that had finished was trained again (K16, LA4).

| option | verdict |
|---|---|
| Withdraw an eviction once a lease refutes it | An operator who then switches the hosts off must type it again, and a paused host refutes nothing. Not built |
| Look at the folder before each commit | It puts the file server on the data path, and the manual promises that training goes on without the folder. Not built |
| Stop a run when the folder's newest generation is above its own | Those notes name no launch, so a second launch that fails at once would stop the first. Not built |
| Have the launcher note that the job has finished | Only it knows that for sure, but it doesn't know a folder that the program gives to `init`. Not built |
| **Leases carry their rank's generation, and a rank that closes leaves its count** | Built. Both name their launch, and need no block of the disk |

**The rule.** A run that could go on stops when the folder shows a later run of its launch. Its agents leave it as they do on a consent, so their ranks keep their states. They form again only when that later run has died without closing the job.

- *The earlier run gives way,* though it may have more hosts. The later one's checkpoints outrank its own, and it would yield to that lineage anyway once the cut heals.
- *The news is flooded.* Only about eight ranks keep a lease, and the rest would otherwise drop their hosts and go on.
- *A run that is stalled anyway is not marked.* The first draft made every formation wait beside a later run's live lease. But one cut-off holder of a later run is no second job, and `--give-up-after` must be able to pass it over.
- *Without the wait, the two sides take turns:* each forms again above the other's generation, and stops it.

**What it costs.** Each rank with a lease reads the others once a second. Nothing is added to a commit, so both sides may commit for about two seconds after the earlier one wakes, and on NFS for as long as it caches a listing.

**What no folder can do** is on [K16's page](../bugs/fixed/K16-a-last-copy-is-given-up-by-default.md).
