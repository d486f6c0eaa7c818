# Open bugs

[The known issues](../../../docs/known-issues.md) say what each means for a user. A Python test of an open bug is marked `xfail`. A Rust test named `still_open_…` passes for as long as its bug shows.

- [With a torchrun for each replica, a replacement may lack state](M5-with-a-torchrun-for-each-replica-a.md)
- [A false `evict` trains a finished job again](LA4-a-refuted-evict-trains-a-finished-job.md)
- [A paused host splits a pre-emption's checkpoint](DR1-a-commit-after-a-save-in-its-vote-splits-the-checkpoint.md)
- [A rank that has voted waits for ever if the job finishes without it](K23-a-rank-that-has-voted-waits-for.md)
- [A restart after a drain may need `evict`](Q1-a-restart-after-a-drain-may-need.md)
- [A new job fails if its spare never comes](Q5-a-new-job-fails-if-its-spare.md)
- [A very high `max_missing` needs more hosts to start](Q6-a-very-high-max-missing-needs-more.md)
- [A rank under `ulimit -v` retries for ever](B8-a-rank-under-ulimit-v-retries-for.md)
- [A host's only rank that dies between two jobs is not restarted](LA5-a-rank-that-dies-between-two-jobs.md)
- [Hosts that are killed just before they close stop the rest](K28-hosts-killed-before-they-close-stop.md)
- [A plain job stalls though its hosts are back](K29-a-plain-job-stalls-though-its-hosts.md)
- [A launcher that missed the end waits for `timeout`](K30-a-launcher-that-missed-the-end-waits.md)
- [Long resets end a job whose ranks all live](K31-long-resets-end-a-job.md)
- [A job that stops on the scheduler's warning exits with 0](DR2-a-stop-on-a-warning-exits-with-0.md)
- [A replica's own buffers become another's in a heal](K19-a-replicas-own-buffers-become-anothers-in.md)
- [An abort doesn't undo a change to `optimizer.state`](U12-an-abort-doesnt-undo-a-change-to.md)
- [An exception beside a kill passes for `break`](K7-an-exception-beside-a-kill-passes-for.md)
- [A `break` beside a kill ends the job](K12-a-break-beside-a-kill-ends-the.md)
- [With Gloo inside, one kill can restart every replica](K8-with-gloo-inside-one-kill-can-restart.md)
- [A second `Replica` fails if replica 0 stays away](Y10-a-second-replica-fails-if-replica-0.md)
- [A checkpoint forgets a lasting freeze if the model is in `eval()`](CN5-a-save-in-eval-forgets-a-freeze.md)
- [A plain variable counts a repeated hook twice](RU1-a-plain-variable-counts-a-repeated-hook-twice.md)
- [A replacement that has missed a `break` may take another call's result](RU2-a-replay-takes-another-calls-result.md)
- [Under DDP, rank 0's death before the first iteration can end the job](Y6-under-ddp-rank-0s-death-before-the.md)
- [A death before DDP is built ends the job](U7-a-death-before-ddp-is-built-ends.md)
- [A kill of rank 0 changes a buffer](F17-a-kill-of-rank-0-changes-a.md)
- [A replacement gets a callback's number without its effect](AD1-replacement-gets-a-callbacks-stage-without-its-effect.md)
- [`on_save_checkpoint` runs before every step, and overwrites its own files](AD2-lightning-save-hook-runs-in-every-step.md)
- [A repeated `on_train_epoch_end` logs a wrong mean](AD3-lightning-repeated-epoch-end-sees-one-batch.md)
- [Under Accelerate, a loader's length may not fit a pass](F6-a-loaders-length-may-not-fit-its-pass.md)
- [Under Accelerate, calls of `epochs` with equal counts are not told apart](F8-equal-phases-are-not-told-apart.md)
- [One kill ends a job that makes a group in its loop](D5-one-kill-ends-a-job-that-makes.md)
- [A closed rank's last message can be lost](D7-a-closed-ranks-last-message-can-be.md)
- [A forked child dies if it touches shared arrays beyond 64 MiB](X3-a-forked-child-dies-if-it-touches.md)
- [Only the host's memory bounds results that no rank has called](D9-only-the-hosts-memory-bounds-results-that.md)
- [The trial heal needs a second copy of the optimizer's state on the GPU](G6-the-trial-heal-needs-a-second-copy.md)
- [Two jobs that one thread steps by turns can deadlock after a restart](CI1-two-jobs-on-one-thread-deadlock-after-a-restart.md)
- [With another library inside, an abort that only some of a replica's ranks saw hung the job](an-abort-parts-a-replicas-ranks.md)
- [A callback's call is refused if the ranks have attached its function unequally often, while an earlier callback of that function is pending](callback-counts-differ-while-a-twin-is-pending.md)
- [With PyTorch 2.11, DDP's buckets don't come from shared memory](ddp-copies-its-buckets-on-the-oldest-pytorch.md)
- [After several faults at once, a place can stay empty or a rank can wait until `timeout`](rare-stalls-after-outages.md)
- [A crash while half of the hosts are paused ends the job if those are replaced too, and the rank is restarted by hand](replacements-look-like-a-relaunch.md)
- [Under a script within a script that passes a signal on, a rank gets it twice](inner-script-doubles-a-signal.md)
- [A view change can't be made if the job's groups take over 1 GiB to list](too-many-groups-stop-a-view-change.md)
- [Behind a TCP proxy, a host that loses large packets is dropped many seconds late](lost-large-packets-behind-a-proxy.md)
- [A rank that waits to come back aborts an attempt if a host without members is silent](an-outsiders-wait-aborts-an-attempt.md)
- [Where `/proc` is not mounted, an idle rank keeps the memory of old results](an-idle-rank-without-proc-keeps-freed-results.md)
- [A host that is very short of processors may not name a slow path](a-busy-host-misses-a-slow-path.md)
- [Some simulated runs miss bounds on speed that they once met](bounds-on-speed-that-are-missed.md)
- [Two reboots stall a job that runs on half of its hosts](LA2-two-reboots-stall-a-job-on-half.md)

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
