# The plugin for NCCL can lose a forked worker's last send

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it shows.** A send that the plugin has reported as done must arrive, though its sender has ended in order. One NIC of four runs at a tenth. The ranks are forked `multiprocessing` workers, as in a notebook. One sends 1 KB, closes all, finalizes the plugin and returns, so it ends with 0 by `_exit`. Its peer is busy for 8 s, and then receives. --control leaves the NIC well. No GPU is needed.

**Cause.** The plugin delivered what it owed only in an exit handler, and a forked worker ends by `_exit`.

**Fix.** In a process that was forked and has run no other program, the last `finalize` delivers too. It doesn't if NCCL has just closed a connection that had failed or had requests, which shows an abort. To wait in every `finalize` was rejected: NCCL also calls it in `ncclCommAbort`, which must not wait for a dead host.

Version 10 of NCCL's interface has no `finalize`. There the closing of the last connection stands for it, unless another is being set up.

**Test.** `plugin_loses_a_forked_workers_last_send.py` and `plugin_v10_loses_a_forked_workers_last_send.py`, in `tests/reproducers/edges`.

**Cost.** A forked worker that ends its last communicator while it owes a message to a silent host waits for that host, as any other process does at its exit. One that ends by `_exit` without ending its communicators counts as a crash.
