# Open bugs

[The known issues](../../../docs/known-issues.md) say what each means for a user. A Python test of an open bug is marked `xfail`. A Rust test named `still_open_…` passes for as long as its bug shows.

- [An exception in every holder of a shard saves nothing](K3-sigterm-kills-the-loaders-workers.md)
- [In long work between iterations, a SIGTERM handler that exits may run before the save](M3-a-handler-runs-before-the-save.md)
- [A job doesn't go back just after a rank has finished early](K20-nfs-hides-the-newest-checkpoint.md)
- [Under an adapter, or after a `break`, a `stop()` or a second `Replica`, a scheduler's SIGTERM in the final save has the last commits made again](PL3-a-schedulers-signal-in-the-final-save.md)
- [After its agent's death, a pre-empted voter doesn't save while another shard's only host is silent](RK3-a-voter-with-a-new-agent-waits-for-a-silent-shard.md)
- [With no checkpoints, a rank that has voted waits for ever if the job finishes without it](K23-a-rank-that-has-voted-waits-for.md)
- [A rank that waits for its own SIGTERM handler may never get the signal](Z5-a-rank-waits-for-its-deferred-handler.md)
- [A restart after a drain may need `evict`](Q1-a-restart-after-a-drain-may-need.md)
- [A new job fails if its spare never comes](Q5-a-new-job-fails-if-its-spare.md)
- [Hosts that are killed just before they close stop the rest](K28-hosts-killed-before-they-close-stop.md)
- [A plain job stalls though its hosts are back](K29-a-plain-job-stalls-though-its-hosts.md)
- [A launcher that missed the end waits for `timeout`](K30-a-launcher-that-missed-the-end-waits.md)
- [Long resets end a job whose ranks all live](K31-long-resets-end-a-job.md)
- [A resume can be wrong if the script skips the save that it came from, and changes the state on both sides of it](S4-a-resume-repeats-or-skips-the-lines.md)
- [`load_checkpoint` restarts an epoch's rate if every epoch sets the same one, and its iterations change it](U15-load-checkpoint-may-go-on-with-the.md)
- [A replacement may write another state to a file that the script opens itself, or that is missing](T21-a-replacement-overwrites-earlier-epochs-files.md)
- [With `max_missing`, a kill in `on_commit` leaves its file unwritten](T22-a-kill-in-on-commit-leaves-its.md)
- [A kill between two `Replica`s can lose weights that only the first replica has read](T2-a-kill-between-two-replicas.md)
- [A call between loops gives a replacement its own input, if its result is large and old, or differs by rank](K2-a-sum-between-loops-gives-a-replacement.md)
- [A sum outside a body lacks absent replicas](K18-a-broadcast-gives-another-ranks-value.md)
- [With `max_missing`, `stop()` is forgotten if its only caller is killed](K40-stop-is-forgotten-if-its-caller-is.md)
- [A second `Replica` fails if replica 0 stays away](Y10-a-second-replica-fails-if-replica-0.md)
- [A checkpoint may misjudge a freeze if the job ends before it trains again](CN5-a-save-in-eval-forgets-a-freeze.md)
- [A plain variable counts twice in a hook that a fault has cut short](RU1-a-plain-variable-counts-a-repeated-hook-twice.md)
- [A replacement that has missed a `break` may take another call's result, if a call led to that `break`](RU2-a-replay-takes-another-calls-result.md)
- [A save or a heal before the next body can undo a hook's reset of buffers through `.data`](ST1-a-heal-undoes-a-hooks-agreement-on-buffers.md)
- [In a script that handles signals, a body's `stop()` is forgotten if its only caller is lost just then](VW5-a-bodys-stop-is-forgotten-at-a-pre-emption.md)
- [Under an adapter, after a `break` or `stop()`, or beside an earlier `Replica`'s model, a fault that fails a call between loops loses the state](OT6-a-fault-between-loops-may-lose-the-state.md)
- [If a script reads `joined_late`, a death in the first replica before the first iteration ends the job](Y6-under-ddp-rank-0s-death-before-the.md)
- [A resume with other counts for finished loops is refused](S6-a-resume-with-other-counts-is-refused.md)
- [After a fault that follows a loop, a script that reads that loop's variables fails at each restart](RL2-a-checkpoint-of-a-loops-end-may-not-resume.md)
- [A callback's flags, dictionaries and objects start again in a replacement](K9-a-callbacks-plain-state-starts-again-in.md)
- [A barrier opens without a lost rank after training, and holds nobody in a replay of an epoch's start under Lightning and the Trainer](R1-ranks-train-on-half-a-file.md)
- [A replacement gets a callback's number without the setting that goes with it](AD1-replacement-gets-a-callbacks-stage-without-its-effect.md)
- [With a seed for each rank, a copy of the prepared model differs by rank](F10-a-copy-differs-by-rank.md)
- [A replacement runs an epoch's first hooks with a later step and untrained weights, so it can train with other settings or overwrite what they saved](AG3-an-epochs-first-hook-sees-a-later-step.md)
- [A metric over 8 MiB, or 256 MiB on all ranks together, lacks a lost rank's part](K10-a-metric-lacks-a-lost-ranks-part.md)
- [An `on_save_checkpoint` that adds tensors and writes files runs once more, at the end of `fit`](AD2-lightning-save-hook-runs-in-every-step.md)
- [Over 16 MiB, a new rank other than 0 gets another's average of a buffer](HK12-a-new-rank-gets-anothers-average-of-a-buffer.md)
- [Under Accelerate, a loader's length may not fit a pass](F6-a-loaders-length-may-not-fit-its-pass.md)
- [Under Accelerate, a resumed script's next phase may pass for more epochs of the last](F8-the-next-phase-may-pass-for-more-epochs.md)
- [Under Accelerate, a job that ends just after a save that follows `break` resumes inside the finished epoch](U2-a-job-that-ends-just-after-a-break-and-a-save.md)
- [Under Accelerate, with `max_missing` or after `break`, a save that only rank 0 makes may be missed](F2-a-save-that-only-rank-0-makes-may-be-missed.md)
- [Under Accelerate, a replacement that leaves out one of several equal phases goes astray](GS8-a-replacement-that-leaves-an-equal-phase-out.md)
- [Under Accelerate, a replacement that leaves out a phase is refused if a barrier follows that phase's last save](AC5-a-replacement-that-leaves-an-ending-phase-out-is-refused.md)
- [One kill ends a job that makes a group in its loop](D5-one-kill-ends-a-job-that-makes.md)
- [A forked child dies if it touches shared arrays beyond 64 MiB](X3-a-forked-child-dies-if-it-touches.md)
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
