# The plugin for NCCL can lose a forked worker's last send

Status: open

**Found by** an independent check of the fixes to the clients.

**How it shows.** A send that the plugin has reported as done must arrive, though its sender has ended in order. One NIC of four runs at a tenth. The ranks are forked `multiprocessing` workers, as in a notebook. One sends 1 KB, closes all, finalizes the plugin and returns, so it ends with 0 by `_exit`. Its peer is busy for 8 s, and then receives. --control leaves the NIC well. No GPU is needed.

**Cause,** from reading: `crates/nccl/src/plugin.rs` delivers only in `finish_at_exit`, and such a worker ends by `_exit`. `finalize` should wait too.

**Test.** `tests/reproducers/edges/plugin_loses_a_forked_workers_last_send.py`, expected to fail.
