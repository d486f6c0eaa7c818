# Under TorchTitan, one paused rank killed the healthy replicas

- **Found by** an independent check of the connectors.
- **Seen.** A rank with its average waited in Gloo for a mate that still waited in Driftsum, and died at TorchTitan's 100 s. Every replica was restarted.
- **Cause.** The inner timeout had nothing to do with Driftsum's.
- **Fix.** `inside.outwait` raises the timeouts of Gloo and NCCL groups to twice `timeout`, before the first step and after TorchTitan has set its own. The NCCL branch has not run.
- **Test.** Its reproducer.
- **Cost, and what is left.** A hang inside a replica is ended by `--hang-timeout`, no longer after 100 s. A script's own `Replica` keeps the timeouts that it sets. Raising those too was tried, and failed: where an abort parts a replica's ranks (K27), only a short timeout ends their wait.
