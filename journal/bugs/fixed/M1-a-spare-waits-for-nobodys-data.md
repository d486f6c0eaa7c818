# A spare or a resumed job waited for nobody's data

- **Found by** an independent check of the operator's tools.
- **Seen.** A host's second rank trained on 16 of the 32 files that its first was copying.
- **Cause.** A rank that has joined late left the set-up's barriers out.
- **Fix.** The ranks of a resumed job meet as new ones do. A replacement waits until its host's first rank has reached the same barrier, or trains: see `Milestones`.
- **Test.** Its four reproducers.
- **Cost.** A replacement can't pass such a barrier while its host's first rank is gone. It needs `DRIFTSUM_JOB`. `dist.barrier()`, and so the Trainer's `main_process_first`, counts as such a barrier.
