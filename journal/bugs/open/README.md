# Open bugs

[The known issues](../../../docs/known-issues.md) say what each means for a user. A Python test of an open bug is marked `xfail`. A Rust test named `still_open_…` passes for as long as its bug shows.

- [A host that is very short of processors may not name a slow path](a-busy-host-misses-a-slow-path.md)
- [With another library inside, an abort that only some of a replica's ranks saw hung the job](an-abort-parts-a-replicas-ranks.md)
- [Where `/proc` is not mounted, an idle rank keeps the memory of old results](an-idle-rank-without-proc-keeps-freed-results.md)
- [A rank that waits to come back aborts an attempt if a host without members is silent](an-outsiders-wait-aborts-an-attempt.md)
- [Under Accelerate, a loader's length may not fit a pass](F6-a-loaders-length-may-not-fit-its-pass.md)
- [Under Accelerate, calls of `epochs` with equal counts are not told apart](F8-equal-phases-are-not-told-apart.md)
- [Under Accelerate, a kill in an epoch's second pass over the training loader ends the job](W10-a-kill-in-an-epochs-second-pass.md)
- [Each `fit`, `train` or `epochs` keeps another copy of the weights](W14-each-loop-keeps-a-copy-of-the-model.md)
- [Some simulated runs miss bounds on speed that they once met](bounds-on-speed-that-are-missed.md)
- [A callback's call is refused if the ranks have attached its function unequally often, while an earlier callback of that function is pending](callback-counts-differ-while-a-twin-is-pending.md)
- [With PyTorch 2.11, DDP's buckets don't come from shared memory](ddp-copies-its-buckets-on-the-oldest-pytorch.md)
- [Under a script within a script that passes a signal on, a rank gets it twice](inner-script-doubles-a-signal.md)
- [Behind a TCP proxy, a host that loses large packets is dropped many seconds late](lost-large-packets-behind-a-proxy.md)
- [After several faults at once, a place can stay empty or a rank can wait until `timeout`](rare-stalls-after-outages.md)
- [A crash while half of the hosts are paused ends the job if those are replaced too, and the rank is restarted by hand](replacements-look-like-a-relaunch.md)
- [A view change can't be made if the job's groups take over 1 GiB to list](too-many-groups-stop-a-view-change.md)

## Fixes that have not run on a GPU

- [An asynchronous operation read its Python arguments only when its turn came](arguments-are-read-late.md)
- [Capturing a CUDA graph while an earlier operation was under way failed both](capture-beside-a-call-fails-both.md)
- [No rank could come back if the script drew a random DTensor on a GPU](dtensor-seed-blocks-comebacks.md)
- [`Replica` averaged gradients that another CUDA stream was still making](gradients-are-read-too-early.md)
- [A heal put GPU state on the CPU, or into new tensors that a CUDA graph didn't use](heal-replaces-the-optimizers-tensors.md)
- [A body that replayed forward and backward as a CUDA graph trained nothing](replayed-backward-trains-nothing.md)
- [Many CUDA operations in flight used up the process's file descriptors](staging-runs-out-of-descriptors.md)
- [An operation had no timeout while the caller's CUDA stream was stuck](stuck-stream-outlasts-the-timeout.md)
- [`SyncBatchNorm` killed every survivor at the first fault](sync-batch-norm-kills-survivors.md)
