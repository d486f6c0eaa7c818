# TorchTitan could not start without a host

- **Found by** an independent check of the connectors.
- **Seen.** All ranks died of `Incomplete`.
- **Cause.** The default seed was broadcast outside an iteration.
- **Fix.** It is made from `DRIFTSUM_JOB`.
- **Test.** Its reproducer.
- **Cost, and what is left.** Runs with the same name, or with none, have the same default seed.
