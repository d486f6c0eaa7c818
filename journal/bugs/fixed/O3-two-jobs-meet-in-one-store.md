# Two users' jobs were summed together inside a replica

Status: fixed

**Found by** an independent check of ordinary users and schedulers.

**How it showed.** With Gloo inside the replica, rank 0 of one job and rank 1 of another on the same host both got 1001, for 2 and 2000.

**Cause.** With a hostfile every job had `MASTER_PORT=29500`, and the replica's store admitted whoever came first.

**Fix.** The launcher derives the port from the token and the job's name. Every key of the store begins with the job's *badge*, a keyed hash of the same two, and a rank joins only a store that has its own job's first shard.

**Test.** `tests/reproducers/operators/replica_joins_another_jobs_ranks.py`.

**Cost.** A firewall that knew port 29500 needs `MASTER_PORT` set.

**What is left.** This keeps jobs apart, and doesn't keep an attacker out: PyTorch's store lists its keys to anybody, and Gloo and NCCL prove nothing. Two jobs draw the same port once in 12,000. A replica's store then fails loudly, but that of PyTorch's own `env://` has no badge.
