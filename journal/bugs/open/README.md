# Open bugs

[The known issues](../../../docs/known-issues.md) say what each means for a user. A Python test of an open bug is marked `xfail`. A Rust test named `still_open_…` passes for as long as its bug shows.

- [A script with other arguments resumes another experiment's checkpoint](K21-a-script-with-other-arguments-resumes-another.md)
- [SIGTERM to a fork server's or `StatefulDataLoader`'s workers saves nothing](Z9-sigterm-to-a-fork-servers-or-statefuldataloaders.md)
- [After a handled SIGTERM, only `close()` saves the last commit](B7-after-a-handled-sigterm-only-close-saves.md)
- [One host that is short of memory ends all ranks](B1-one-host-that-is-short-of-memory.md)
- [Near a memory limit, an agent's death kills its rank](B13-near-a-memory-limit-an-agents-death.md)
- [Pre-emption saves nothing without room for a copy](B14-preemption-saves-nothing-without-room-for-a.md)
- [With a torchrun for each replica, a replacement may lack state](M5-with-a-torchrun-for-each-replica-a.md)
- [With no token any local user can join, and a public NIC carries plain text](K22-with-no-token-any-local-user-can.md)
- [A rank that has voted waits for ever if the job finishes without it](K23-a-rank-that-has-voted-waits-for.md)
- [With no checkpoints, a job waits for ever once a rank is given up](Z8-with-no-checkpoints-a-job-waits-for.md)
- [A hung rank's host can't be drained](Z7-a-hung-ranks-host-cant-be-drained.md)
- [A rank that fails before `init` blocks a spare](Z10-a-rank-that-fails-before-init-blocks.md)
- [A restart after a drain may need `evict`](Q1-a-restart-after-a-drain-may-need.md)
- [Spares alone never give a silent host up](Q2-spares-alone-never-give-a-silent-host.md)
- [A new job fails if its spare never comes](Q5-a-new-job-fails-if-its-spare.md)
- [A very high `max_missing` needs more hosts to start](Q6-a-very-high-max-missing-needs-more.md)
- [A rank under `ulimit -v` retries for ever](B8-a-rank-under-ulimit-v-retries-for.md)
- [`status` forgets a hung rank](K36-status-forgets-a-hung-rank.md)
- [A resume repeats or skips the lines between loops, and its final save may write nothing](S4-a-resume-repeats-or-skips-the-lines.md)
- [`load_checkpoint` may go on with the first epoch's learning rate and frozen layers](U15-load-checkpoint-may-go-on-with-the.md)
- [A replacement overwrites earlier epochs' files](T21-a-replacement-overwrites-earlier-epochs-files.md)
- [A kill in `on_commit` leaves its file unwritten](T22-a-kill-in-on-commit-leaves-its.md)
- [An evaluation that a kill cuts short leaves its weights in the model](T1-an-evaluation-that-a-kill-cuts-short.md)
- [A sum between loops gives a replacement its own input](K2-a-sum-between-loops-gives-a-replacement.md)
- [A replica's own buffers become another's in a heal](K19-a-replicas-own-buffers-become-anothers-in.md)
- [An abort doesn't undo a change to `optimizer.state`](U12-an-abort-doesnt-undo-a-change-to.md)
- [`stop()` is forgotten if its caller is killed](K40-stop-is-forgotten-if-its-caller-is.md)
- [An exception beside a kill passes for `break`](K7-an-exception-beside-a-kill-passes-for.md)
- [A `break` beside a kill ends the job](K12-a-break-beside-a-kill-ends-the.md)
- [With Gloo inside, one kill can restart every replica](K8-with-gloo-inside-one-kill-can-restart.md)
- [A second `Replica` fails if replica 0 stays away](Y10-a-second-replica-fails-if-replica-0.md)
- [Under DDP, rank 0's death before the first iteration can end the job](Y6-under-ddp-rank-0s-death-before-the.md)
- [A death before DDP is built ends the job](U7-a-death-before-ddp-is-built-ends.md)
- [No replacement can join after pruning](T19-no-replacement-can-join-after-pruning.md)
- [A broadcast gives a replacement its own value](K1-a-broadcast-gives-a-replacement-its-own.md)
- [A callback's plain state starts again in a replacement](K9-a-callbacks-plain-state-starts-again-in.md)
- [A replacement draws other numbers at its epoch's start](U3-a-replacement-draws-other-numbers-at-its.md)
- [A kill of rank 0 changes a buffer](F17-a-kill-of-rank-0-changes-a.md)
- [A kill before a hook's gather ends the job](K5-a-kill-before-a-hooks-gather-ends.md)
- [The Trainer may resume an older automatic checkpoint, and delete the one that it was given](M6-the-trainer-may-resume-an-older-automatic.md)
- [A Trainer that had finished ignores a greater number of epochs](R10-a-trainer-that-had-finished-ignores-a.md)
- [Each `fit`, `train` or `epochs` keeps another copy of the weights](W14-each-loop-keeps-a-copy-of-the-model.md)
- [A metric lacks a lost rank's part](K10-a-metric-lacks-a-lost-ranks-part.md)
- [An abort doesn't undo what `on_save_checkpoint` or a data module saves](U1-an-abort-doesnt-undo-what-on-save.md)
- [An abort doesn't undo a callback's tensor](U9-an-abort-doesnt-undo-a-callbacks-tensor.md)
- [Validation with persistent workers draws other numbers after a kill](U13-validation-with-persistent-workers-draws-other-numbers.md)
- [A stop amid accumulation skips the last validation and its checkpoint](U10-a-stop-amid-accumulation-skips-the-last.md)
- [`LearningRateMonitor` loses records](U8-learningratemonitor-loses-records.md)
- [`estimated_stepping_batches` ends the job](U5-estimated-stepping-batches-ends-the-job.md)
- [A death before the sanity check ends the job](U14-a-death-before-the-sanity-check-ends.md)
- [A training loader's `len()` may not fit a later pass](F6-a-loaders-length-may-not-fit-its-pass.md)
- [Two phases with equal epochs resume in the first](F8-equal-phases-are-not-told-apart.md)
- [A save after `break` resumes inside the finished epoch](U2-a-save-after-break-resumes-inside-the.md)
- [An epoch's first lines run again after a fault](U4-an-epochs-first-lines-run-again-after.md)
- [An abort forgets `set_trigger()`](U11-an-abort-forgets-set-trigger.md)
- [An abort averages a teacher twice](F14-an-abort-averages-a-teacher-twice.md)
- [A kill of rank 0 leaves the best model unsaved](F2-a-kill-of-rank-0-leaves-the.md)
- [A kill in an epoch's second pass ends the job](W10-a-kill-in-an-epochs-second-pass.md)
- [A `gather` after the script's own evaluation ends the job](U6-a-gather-after-the-scripts-own-evaluation.md)
- [A replacement joins a program's second job with the first one's code](B6-a-replacement-joins-a-programs-second-job.md)
- [A detached child's borrowed result can change](X8-a-detached-childs-borrowed-result-can-change.md)
- [One kill ends a job that makes a group in its loop](D5-one-kill-ends-a-job-that-makes.md)
- [A closed rank's last message can be lost](D7-a-closed-ranks-last-message-can-be.md)
- [The plugin for NCCL can lose a forked worker's last send](X9-the-plugin-for-nccl-can-lose-a.md)
- [A forked child dies if it touches shared arrays beyond 64 MiB](X3-a-forked-child-dies-if-it-touches.md)
- [`done()` stays false behind a call that timed out](X4-done-stays-false-behind-a-call-that.md)
- [30,000 open tags freeze the agent](D6-30000-open-tags-freeze-the-agent.md)
- [Only the host's memory bounds results that no rank has called](D9-only-the-hosts-memory-bounds-results-that.md)
- [The trial heal needs a second copy of the optimizer's state on the GPU](G6-the-trial-heal-needs-a-second-copy.md)
- [A host that is very short of processors may not name a slow path](a-busy-host-misses-a-slow-path.md)
- [With another library inside, an abort that only some of a replica's ranks saw hung the job](an-abort-parts-a-replicas-ranks.md)
- [Where `/proc` is not mounted, an idle rank keeps the memory of old results](an-idle-rank-without-proc-keeps-freed-results.md)
- [A rank that waits to come back aborts an attempt if a host without members is silent](an-outsiders-wait-aborts-an-attempt.md)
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
