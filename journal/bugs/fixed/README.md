# Fixed bugs

Each page says how the bug showed, its cause, the fix, its test and its cost.

- [An unsaved buffer that was set to None came back in a load or a heal](a-buffer-set-to-none-comes-back.md)
- [A right script is refused if its call is made by a later item of the `with` that catches the error](a-call-in-the-head-of-a-with-is-refused.md)
- [`Replica` raised `AttributeError` for a `ChainedScheduler`](a-chained-scheduler-crashes-the-loop.md)
- [With another library inside, a pre-emption saves nothing](OP1-a-pre-emption-with-gloo-inside-saves-nothing.md)
- [With another library inside, confirmed drains lose the state](OP2-drains-with-gloo-inside-lose-the-state.md)
- [One host's hung mount ends all periodic checkpoints](OP5-one-hung-mount-ends-all-checkpoints.md)
- [One host that can't write spoils every periodic checkpoint](OP10-one-read-only-host-spoils-every-checkpoint.md)
- [`stop()` on SIGTERM ends a phase for good, if another loop follows](OP3-stop-on-sigterm-cuts-a-phase-short.md)
- [`stop()` for one pre-empted host ends the job unsaved](OP4-stop-for-one-pre-empted-host-saves-nothing.md)
- [A script that puts its SIGTERM handler back loses the save](OP6-a-restored-sigterm-handler-loses-the-save.md)
- [SIGTERM during the final save has a finished job trained again](OP7-sigterm-in-the-final-save-trains-again.md)
- [Under the Trainer and Lightning, a stop on SIGTERM is final](OP8-a-frameworks-stop-on-sigterm-is-final.md)
- [SIGTERM that reaches a rank's shell script first saves nothing](OP9-sigterm-that-reaches-a-wrapper-first-saves-nothing.md)
- [A checkpoint was reported as written, and did not resume the run](a-checkpoint-does-not-resume-the-run.md)
- [After a timeout from leaving a block, a checkpoint may get a count that is ahead of its state](a-checkpoint-passes-for-the-loops-test.md)
- [An unsaved buffer that was removed with `del` came back in a load or a heal](a-deleted-buffer-comes-back.md)
- [A replacement trains with the body of a loop that the job has left by an exception](a-failed-run-looks-like-a-second-try.md)
- [A group of PyTorch's `fake` backend counted as another library](a-fake-group-counts-as-another-library.md)
- [After a `break`, gathering an inner FSDP2 module reshards the root](a-gather-by-hand-after-a-break-is-undone.md)
- [A donor fails if it heals in the middle of an FSDP2 pass after a `break`](a-heal-after-a-break-reshards-in-a-pass.md)
- [A donor fails if it heals after a `break`, in a pass of one of FSDP2's registered methods](a-heal-after-a-break-spoils-a-registered-method.md)
- [An outage that outlasted `timeout` ended every rank, unsaved](K4-an-outage-ends-every-rank-unsaved.md)
- [A drain or a notice killed a rank in its evaluation, or in its final save](L4-a-leaving-host-kills-a-busy-rank.md)
- [A suspended job timed out as it woke](A2-a-suspended-job-times-out-as-it-wakes.md)
- [SIGTERM beside a silent host saved nothing](K17-sigterm-beside-a-silent-host-saves-nothing.md)
- [At a pre-emption all replicas wrote, so none finished](S5-all-replicas-write-at-a-pre-emption.md)
- [After a handled SIGTERM, each iteration took `patience`](K25-a-handled-sigterm-slows-each-iteration.md)
- [A pre-empted host took a hung rank for a copy](L7-a-hung-rank-counts-as-a-copy.md)
- [Two drains counted on one spare](L8-two-drains-count-on-one-spare.md)
- [A replaced launcher exited with 0 after a lost final save](L10-a-new-launcher-hides-a-lost-final-save.md)
- [The donor died while a newcomer loaded, and the state was given up](K39-the-donor-dies-while-a-newcomer-loads.md)
- [A replacement that hung before `init` was never killed](K14-a-replacement-hangs-before-init.md)
- [Pre-empting a process that is in two jobs saved only one](N4-a-pre-empted-process-saves-one-of-two-jobs.md)
- [`driftsum drain` reported a failure, and drained](A5-drain-reports-a-failure-and-drains.md)
- [A newcomer with no room for the state gave the healthy ranks `TooManyAborts`](B2-a-newcomer-without-memory-ends-the-job.md)
- [A donor with no room for a piece died with the last copy](B3-a-donor-without-memory-dies.md)
- [A healed rank that had the last copy refused to save it](B4-a-healed-rank-refuses-to-save.md)
- [SIGTERM during an agent's pause saved nothing](B5-sigterm-while-an-agent-is-paused.md)
- [After a handled SIGTERM, only `close()` saved the last commit](B7-only-close-saves-after-sigterm.md)
- [A paused host splits a pre-emption's checkpoint](DR1-a-commit-after-a-save-in-its-vote-splits-the-checkpoint.md)
- [A job that stops on the scheduler's warning exits with 0](DR2-a-stop-on-a-warning-exits-with-0.md)
- [Pre-emption saves nothing without room for a copy](B14-preemption-saves-nothing-without-room-for-a.md)
- [SIGTERM to a fork server's or `StatefulDataLoader`'s workers saves nothing](Z9-sigterm-to-a-fork-servers-or-statefuldataloaders.md)
- [A script with other arguments resumes another experiment's checkpoint](K21-a-script-with-other-arguments-resumes-another.md)
- [A corrupt rank that raised wrote the job's checkpoint](Z1-a-corrupt-rank-writes-the-checkpoint.md)
- [A guard against NaN saved the NaN](Z2-a-guard-against-nan-saves-the-nan.md)
- [An unfit host no longer gave way to a free spare](Z4-an-unfit-host-waits-for-its-ranks-to-rest.md)
- [One rank's exception beside a stalled folder stalled the job](Z6-an-exception-waits-for-a-stalled-folder.md)
- [Two launchers gave up together, and killed every copy](B9-two-launchers-give-up-together.md)
- [An unfit host with the last copy stalled the job beside a free spare](B10-an-unfit-host-blocks-a-spare.md)
- [After one long stall, launchers never restarted a rank again](B15-no-restarts-after-a-long-stall.md)
- [A drain beside a stalled folder lost a healthy job](M2-a-drain-beside-a-stalled-folder.md)
- [A drain ended the whole training, with 0 everywhere](M4-a-drain-ends-the-training.md)
- [A host that wakes alone ends a plain job that spares have begun](a-host-that-wakes-alone-ends-a-plain-job.md)
- [A checkpoint's writer that began alone and then hung ended a job that could have spared it](a-hung-lone-writer-ends-the-job.md)
- [With `--restart-job` and spares, a job that finishes during a split may be trained again](a-job-that-finishes-during-a-split-runs-again.md)
- [A save by all was refused if a rank came 2 s late, with an asynchronous collective under way](a-late-rank-is-taken-for-a-deserter.md)
- [When every rank leaves a `Replica`'s loop with `break`, one that was late waited until `timeout`](a-late-rank-misses-the-break.md)
- [The error of a late `update` misses the `try` of a loop that reads the count after every block](a-late-updates-error-misses-the-loops-try.md)
- [Going back to a checkpoint under a later `Replica` keeps a buffer's later value](a-later-replica-goes-back-without-a-buffer.md)
- [A second `Replica`'s checkpoint left out an unsaved buffer that had changed under the first](a-later-replica-leaves-out-a-changed-buffer.md)
- [A launch without `--restart` made its host forget which earlier launches to stay out of](a-launch-without-restarts-forgets-the-others.md)
- [After a lone save, the second of two replicas was dropped if it computed for `patience`](a-lone-save-can-cost-a-replica.md)
- [A save by all that followed a lone one from the same line was only warned of](a-lone-save-from-the-same-line.md)
- [The other replicas took a lone save for the one by all that followed it](a-lone-save-is-taken-for-the-next.md)
- [A loss during a partial save left the ranks of a replica waiting for each other](a-loss-parts-the-ranks-of-a-saving-replica.md)
- [`Replica` refused a moving average of the model that got gradients](a-moving-average-is-taken-for-a-stray.md)
- [A new layer is refused even if `Replica` need not average its gradients](a-new-layer-that-needs-no-averaging-is-refused.md)
- [A new layer with a new optimizer of its own trained apart in each replica, with no error](a-new-optimizers-new-layer-is-not-averaged.md)
- [A replacement drew another replica's random numbers, if the script had lately seeded the two apart](a-new-seed-is-seen-late.md)
- [A master weight with a row of padding may be refused if the script changes what it copies](a-padded-master-weight-that-is-clamped-is-refused.md)
- [`Replica` missed an outside parameter that seldom trains, and a loader beside a loop of one iteration](a-parameter-that-seldom-trains-goes-unseen.md)
- [A partial save times out if the other ranks wait in another library or a `recv`](a-partial-save-beside-an-unseen-wait.md)
- [With Gloo inside, a pass after a `break` took away what one rank was about to use](a-pass-after-a-break-reshards-with-gloo-inside.md)
- [In a plain job, a host that wakes unseats a spare that works](a-plain-jobs-spare-stays-on-trial.md)
- [After a split, a plain job begun on spares displaced the one that had gone on](a-plain-jobs-spares-pass-their-trial-in-a-new-job.md)
- [A C program whose `main` ended with `pthread_exit` never exited, and ignored SIGTERM](a-program-outlives-its-last-thread.md)
- [A quantized tensor in an exception ends the next donor](a-quantized-tensor-in-an-error-kills-the-donor.md)
- [A rank that comes back around the first collective after a `break` stalls the job](a-rank-that-returns-after-a-break-stalls-the-job.md)
- [A second launch that was started again joined the first, which it had stayed out of](a-repaired-second-launch-joins-the-first.md)
- [Replacing a layer between loops gave a bare `KeyError`](a-replaced-layer-gives-a-key-error.md)
- [A replacement could not join the training of a second, unrelated model](a-replacement-cannot-join-a-second-model.md)
- [A replacement fails in the handler of an exception that has ended an earlier loop](a-replacement-fails-in-a-handler.md)
- [A rank that is replaced between two ranks' breaks can mislead a later replacement](a-replacement-forgets-the-breaks.md)
- [One kill hung the job, since the replacement was at an earlier line of the script](a-replacement-is-at-an-earlier-line.md)
- [A replacement joins the wrong sum after a `break`](a-replacement-joins-the-wrong-sum-after-a-break.md)
- [A replacement trains with the body of a loop that an exception from `on_commit` has ended](a-replacement-misses-an-error-from-on-commit.md)
- [A replacement trained with the body of a loop that the job had left by `break`](a-replacement-trains-in-a-loop-that-was-left.md)
- [A replacement's teacher or reference model was uninitialised memory](a-replacements-teacher-is-uninitialised.md)
- [`load_checkpoint` between two loops did nothing on a rank that had ever been restarted](a-restarted-rank-ignores-a-rollback.md)
- [Going back to a checkpoint kept a buffer's later value](a-rollback-keeps-a-later-buffer.md)
- [Going back to a checkpoint from before the first loop kept a later value of an unsaved buffer](a-rollback-to-the-start-keeps-a-buffer.md)
- [An embedding outside the model passed for a master weight if both had a row of padding](a-row-of-padding-passes-for-a-master-weight.md)
- [A running mean in an unsaved buffer was taken for a cache, and lost in a heal or a checkpoint](a-running-mean-is-taken-for-a-cache.md)
- [A save by all didn't wait for a very late first replica, so a load after it gave the old checkpoint](a-save-by-all-did-not-wait-for-a-very-late-replica.md)
- [A checkpoint left out an unsaved buffer that had its built value again](a-save-leaves-out-a-reset-buffer.md)
- [A `save_checkpoint` that only the first replica called stopped the job](a-save-on-one-rank-stops-the-job.md)
- [A save wrote over the last good checkpoint, even over one that was reported as written later](a-save-spoils-the-last-checkpoint.md)
- [After a lone save had been given up, the next save by all hung](a-save-that-was-given-up-stops-the-next.md)
- [If the writer's disk hung, `save_checkpoint` waited for twice `timeout`](a-save-waits-twice-the-timeout.md)
- [A scheduler with an attribute `_schedulers` of its own raised `KeyError`](a-schedulers-own-table-is-taken-for-a-chain.md)
- [A new layer in an optimizer in `state` trained apart in each replica, with no error](a-second-optimizers-new-layer-is-not-averaged.md)
- [An `update` that could reach FSDP2's gradients raised "invalid python storage"](a-shard-at-an-offset-cannot-be-searched.md)
- [`model.to(...)` failed for a sharded model once it had a `Replica`](a-sharded-model-cannot-be-converted.md)
- [A sharded replica wrote no checkpoint after `break`, an exception or `NoQuorum`](a-sharded-replica-cannot-save-after-a-failure.md)
- [A plain job's spare can pass its trial before it hears of the others](a-spare-passes-its-trial-before-it-hears-of-others.md)
- [The side of a split that has the spares can take the job for lost](a-split-that-looks-like-a-lost-job.md)
- [With NCCL inside each replica, a rank could hang for 30 minutes at the start](a-start-with-nccl-inside-hangs.md)
- [An `optimizer.step()` between loops applied the last gradients again](a-step-between-loops-is-accepted.md)
- [A scale that was trained by hand passed for part of a moving average](a-trained-scale-passes-for-an-average.md)
- [A save by all is refused if a rank with an asynchronous collective under way is later than half of `timeout`](a-very-late-rank-is-taken-for-a-deserter.md)
- [A change that only some bodies make was made twice after an abort, in silence](abort-leaves-a-rare-change.md)
- [An abort didn't put back the modes and unsaved buffers of a module in `state`](abort-leaves-a-second-models-buffers.md)
- [An abort undid only a short list of things, so the first fault killed every survivor](abort-undoes-too-little.md)
- [After a pause of its host of under a second, an agent dropped a rank that had called in time](agent-blames-its-own-short-pause-on-a-rank.md)
- [The agent panicked when it ran out of addresses, where `OutOfMemory` was promised](agent-panics-without-addresses.md)
- [An abort brings back an unsaved buffer that the body has deleted, but as a persistent one](an-abort-makes-a-deleted-buffer-persistent.md)
- [`Replica` may still refuse a moving average in a 16-bit type that gets gradients](an-average-in-a-narrow-type-is-refused.md)
- [A replacement got other batches if an evaluation shared the sampler's generator](an-evaluation-moves-the-samplers-generator.md)
- [A rank outlived its launcher under a shell whose file had been replaced](an-upgraded-shell-shields-its-rank.md)
- [Any user of the machine could freeze an agent, without the token](another-user-freezes-the-agent.md)
- [Another user could make a job under `driftsum run` overwrite any file of its owner](another-user-overwrites-files-through-the-launchers-folder.md)
- [The calls of `async_save` met those of the training](async-save-shares-the-trainings-calls.md)
- [A call to PyTorch's backend after an abort, a destroy or a fork never returned](backend-call-after-close-hangs.md)
- [Under PyTorch, a copy between tensors of different types succeeded with garbage](backend-copies-one-type-into-another.md)
- [`Batches` gave other data after a fault than an undisturbed run got, in silence](batches-differ-after-a-fault.md)
- [If the ranks `break` in different iterations, a replacement may train in the loop that all have left](breaks-in-different-iterations-mislead-a-replacement.md)
- [`broadcast` wrote to the root's tensor](broadcast-writes-to-the-root.md)
- [A C call from an `atexit` handler aborted the process](c-call-at-exit-aborts.md)
- [A callback's call was refused if the ranks had attached its function unequally often, while another callback was pending](callback-counts-drift-apart.md)
- [Hooks that make calls from a future's callback summed one bucket with another](callbacks-mix-buckets.md)
- [After an operation failed on one rank, its later ones were summed with the other ranks' earlier ones](calls-shift-after-a-failed-operation.md)
- [Ranks whose arrays had different types got no `Mismatch`, if those types can't be summed](carried-types-are-not-compared.md)
- [An iteration committed without a sum, if every rank caught the error of a call that was never made](caught-error-commits-without-a-sum.md)
- [A newcomer got a plain array where the others had NumPy's `chararray`](chararray-arrives-as-a-plain-array.md)
- [The simulator's check took a link to work once one end had given its connection up](check-counts-a-broken-link-as-working.md)
- [The simulator's check gave a relaunch 30 s, where old agents may stay for a minute](check-gives-a-relaunch-half-a-minute.md)
- [A job wrote no checkpoints, and said nothing](checkpoints-are-silently-missing.md)
- [CI failed on commits that had passed in their own checkout](ci-failed-by-chance.md)
- [Peers heard of a close only at the exit if its exception was absorbed unseen](close-during-an-absorbed-error-is-heard-late.md)
- [`close()` during an exception could raise while it read the program's bytecode](close-raises-while-reading-bytecode.md)
- [Peers hear of a close only at the exit if the rank wrongly seems to be failing](close-that-seems-to-fail-is-heard-late.md)
- [A step waited for `timeout` on ranks that had closed](closed-ranks-are-waited-for.md)
- [A rank that closes on its way out of an error ends the job, in spite of `--restart`](closing-after-an-error-ends-the-job.md)
- [A coalesced operation wrote to its tensors after it had raised](coalesced-operation-writes-after-its-error.md)
- [A tensor in `state` that autograd had computed ended a healthy run](computed-tensor-in-state-ends-the-run.md)
- [A computed tensor inside an object in `state` ended a healthy run](computed-tensor-inside-an-object-ends-the-run.md)
- [Reading `comm.committed` changed the state that a checkpoint had just copied](count-is-ahead-of-a-copied-state.md)
- [A crash while half of the hosts are paused ended the job after a minute](crash-during-a-long-pause-ends-the-job.md)
- [A launcher that is cut off as the whole job starts again gives up after 50 s](cut-off-launcher-gives-up-in-a-whole-restart.md)
- [A host whose first NIC was dead could not come back](dead-first-nic-blocks-a-comeback.md)
- [One dead path between two hosts could keep a job from starting](dead-path-blocks-a-start.md)
- [A run that had lost its majority swallowed its own relaunch](dead-run-swallows-its-relaunch.md)
- [Two documents described what is not so](documents-describe-what-is-not-so.md)
- [The error of an operation that nobody waited for was lost, and its partial sum was used](dropped-work-loses-its-error.md)
- [Once a rank has finished early, no other rank of its host is restarted](early-finish-ends-its-hosts-restarts.md)
- [One rank that exits with 0 early sent the spares away](early-finish-sends-the-spares-away.md)
- [A rank that exits with 0 early is taken for the job's end, unless a commit follows](early-finish-with-no-commit-after-it.md)
- [With `--restart-job`, a closed job is trained again if a rank had finished early without closing](early-rank-that-never-closed-hides-the-close.md)
- [A right script was refused if its file was edited while it started](edited-script-is-refused.md)
- [Entering an iteration could take any number of timeouts](entering-outlasts-its-timeout.md)
- [A newcomer got a plain number or string for an enum or another subclass, with no error](enum-arrives-as-a-number.md)
- [`Incomplete` said step 0 in iteration 5](error-names-the-wrong-iteration.md)
- [`sys.exit(1)` still ended the whole job if `multiprocessing` was imported after Driftsum](exit-1-closes-after-importing-multiprocessing.md)
- [`sys.exit(1)` on one rank ended the whole job, in spite of `--restart`](exit-1-ends-the-job.md)
- [With Gloo inside each replica, a rank that exits just after a call in Gloo had failed could die of SIGABRT](exit-after-a-failed-gloo-call-aborts.md)
- [A rank that closed in a handler, and waited for its peers at exit, held them until `timeout`](exit-handler-waits-for-peers-after-a-close.md)
- [With Gloo inside each replica, a rank that had finished could die of SIGABRT as it exited](exit-just-after-gloo-aborts.md)
- [An expanded buffer that differed between replicas ended the run with an error from PyTorch](expanded-buffer-cannot-take-another-value.md)
- [A model with an expanded buffer could not be trained](expanded-buffer-ends-the-run.md)
- [A module in `state` with an expanded buffer that isn't persistent was refused](expanded-buffer-is-refused.md)
- [The extra wait for a late `update` let a loop save a copy with a wrong count, or end on a wrong update](extra-wait-comes-between-a-copy-and-its-count.md)
- [The extra wait for a late `update` delays a loop that gives up, or that would end the stall](extra-wait-delays-a-loop.md)
- [The extra wait for a late `update` crashed right loops, or let them save a wrong checkpoint](extra-wait-harms-right-loops.md)
- [A start that had failed once went on failing, with a false error, while ranks were restarted](failed-start-outlives-its-cause.md)
- [A `Work` that had failed said `is_success()`](failed-work-says-success.md)
- [A rank that closes on its way out of an error, and decides to fail only later, ends the job](failing-long-after-a-close-ends-the-job.md)
- [Outside `driftsum run`, `sys.exit(1)` counted as leaving on purpose again](finalizer-closes-a-failing-rank.md)
- [With `replacements` off, a firewall that resets connections for half a second makes a live rank count as gone](firewall-ends-a-job-without-replacements.md)
- [A process's first `Timeout` under PyTorch stopped all its Python threads for 15 s](first-timeout-freezes-the-process.md)
- [After a cut of over 2 s, both ends kept lanes that the other had forgotten, and a reachable host was evicted](forgotten-lanes-evict-a-reachable-host.md)
- [A forked child's write to a shared array changed its parent's sum](forked-child-changes-the-sum.md)
- [In a forked child, `comm.committed` and `comm.step` were 0](forked-child-reads-zero.md)
- [In C and Rust, a rank that frees an iteration which has committed unseen loses its state](freed-vote-commits-all-the-same.md)
- [In C, freeing an iteration whose commit has timed out throws the rank's state away](freed-vote-loses-the-state.md)
- [A frozen rank with a posted receive was never dropped](frozen-rank-with-a-receive-is-never-dropped.md)
- [What FSDP2 held for one iteration outlasted it, so that later ones used old weights or an aborted attempt's gradients](fsdp-outlasts-its-iteration.md)
- [A later call took the memory that was reserved for waiting partial sums, and the agent died](gather-takes-the-room-of-waiting-sums.md)
- [A timeout of exactly 30 minutes, and `barrier(timeout=)`, were ignored](given-timeouts-are-ignored.md)
- [An operation that `rejoin()` gave up just as it timed out raised `Timeout` for ever](given-up-operation-stays-bound.md)
- [`Replica` trained wrongly under sequence parallelism, and with `channels_last` and a fused optimizer](gradients-lose-their-layout.md)
- [Groups and tags were never freed, and the 16,384th ejected its rank](groups-are-never-freed.md)
- [A script that passed a healthy run killed every survivor at the first fault](habits-kill-the-survivors.md)
- [A heal left out the modes and unsaved buffers of a module in `state`](heal-is-no-exact-copy-of-a-second-model.md)
- [A heal was no exact copy, so replicas differed in silence](heal-is-no-exact-copy.md)
- [A state that `load` kept behaved otherwise than the donor's, so replicas differed after a heal](healed-state-behaves-otherwise.md)
- [A healthy NIC was named slow when most of its neighbours' NICs were](healthy-nic-named-slow.md)
- [`Replica`'s hooks raced if a model had parameters on two devices](hooks-race-on-two-devices.md)
- [A job stalled when all neighbours of one host paused](host-without-neighbours-stalls-the-job.md)
- [Hosts that finished first stopped the ones that were still working](hosts-that-finish-first-stop-the-rest.md)
- [Hung replicas were dropped one `patience` at a time](hung-replicas-are-dropped-one-at-a-time.md)
- [A firewall that rejected by ICMP was taken for the agent's death](icmp-rejection-is-taken-for-a-death.md)
- [An agent with one worker never answered again after two idle minutes](idle-agent-hangs.md)
- [An idle agent may keep tens of MiB that it has freed](idle-agent-keeps-its-freed-heap.md)
- [An agent without ranks gave up its vote after `timeout`, though the job still ran](idle-agents-give-up-their-votes.md)
- [A pause of 4 s was final while most hosts waited for their ranks to be restarted](idle-agents-leave-during-a-pause.md)
- [The memory of old results stayed in use for as long as the ranks were idle](idle-ranks-keep-freed-results.md)
- [Ctrl-C in Driftsum's own Python code lost a borrowed result, or left a block open](interrupt-in-our-own-python.md)
- [A job without a token let another machine into its sums, if a seed's name resolved late](job-without-a-token-talks-to-another-machine.md)
- [A borrowed result that was kept pinned 256 MiB more after each idle spell](kept-result-pins-an-arena.md)
- [A lane that lost bytes while its TCP was healthy stalled the job for good](lane-that-swallows-frames-stalls-the-job.md)
- [The last message between a rank and its agent was sometimes lost, if the sender closed at once](last-message-before-a-close-is-lost.md)
- [Under `Replica`, an attempt that was aborted after its block had timed out left its traces](late-abort-is-not-undone.md)
- [A callback's call that was refused on one rank was summed with that rank's later call](late-callback-meets-a-later-call.md)
- [With a rank late on another host, an agent took far more memory than it had checked for](late-rank-overruns-memory.md)
- [Slices that moved to a host took more memory than it had reserved](moved-slices-overrun-the-reservation.md)
- [Only the host's memory bounds results that no rank has called](D9-only-the-hosts-memory-bounds-results-that.md)
- [A loop tested its count before its late `update`, and lost a batch or overran](late-update-comes-after-the-loops-test.md)
- [After a late `update`, a `while` that counted by its state lost a pass on that rank alone](late-update-costs-a-loop-a-pass.md)
- [A late `update` drew other random numbers than one on time, with no error](late-update-draws-other-numbers.md)
- [Leaving a block raised `TypeError` in place of `Timeout`, if `update` could reach a Cython function](late-update-fails-on-a-cython-function.md)
- [The loop's own iterator cost a rank its state after a late `update`, and two kinds of tensor raised errors](late-update-is-stopped-needlessly.md)
- [A late `update` under `autocast` lacked the casts that its block had cached](late-update-lacks-autocasts-cache.md)
- [A late `update` ran outside the `no_grad` or `autocast` that was around its block](late-update-loses-pytorch-s-modes.md)
- [A loop that counted by its own state made one iteration too many, if its last `update` was late](late-update-makes-a-loop-overrun.md)
- [A late `update` read a cleared tensor or another changed object, and was wrong with no error](late-update-reads-a-changed-object.md)
- [After a timeout on leaving a block, `update` read a gradient that the loop had cleared, or ran once too often](late-update-reads-a-cleared-gradient.md)
- [A late `update` read a changed file, environment variable, iterator or sparse tensor, and was wrong with no error](late-update-reads-hidden-inputs.md)
- [A late `update` can still read changed data that Python can't see, or cost the state](late-update-reads-what-no-snapshot-covers.md)
- [A late `update` spawned other generators than one on time, with no error](late-update-spawns-other-seeds.md)
- [A late `update` that swaps two buffers left the weights cleared, with no error](late-update-swaps-in-a-cleared-buffer.md)
- [A later operation completed before an earlier one's result was in its tensor](later-result-comes-first.md)
- [`driftsum run --restart` exited with 0 after a failure](launcher-exits-0-after-a-failure.md)
- [`driftsum run` killed healthy ranks in three ways, and left ranks running in a fourth](launcher-kills-healthy-ranks.md)
- [A rank that `driftsum run` had restarted was taken for a relaunch if paused hosts were replaced too, and the job ended](launcher-s-restart-looks-like-a-relaunch.md)
- [A launcher that was down when its job ended restarts its ranks up to the limit](launcher-that-missed-the-end-restarts-its-ranks.md)
- [`driftsum run --restart` trained again from iteration 0, with no word](launcher-trains-again-from-0.md)
- [Leaving waited for an `irecv` that was never matched, and not for operations that had yet to make their calls](leaving-waits-for-too-much-or-too-little.md)
- [A `zero_grad()` or a `scheduler.step()` that was left in the body spoilt the training in silence](lines-left-in-the-body.md)
- [A newcomer kept a plain array where the others had a subclass that computes otherwise](load-keeps-a-base-class.md)
- [Writing a line of the log killed or stopped the agent, or ejected a rank](log-line-stops-the-agent.md)
- [A log file that could not be opened, or a wrong level, was ignored in silence](log-settings-are-ignored-in-silence.md)
- [Hundreds of lone saves slowed a job down more and more](lone-saves-pile-up.md)
- [A firewall that resets a shard's last holder's connections for longer than `patience` loses the state](long-firewall-loses-the-state.md)
- [A dialler waited a minute for a handshake that the other end had given up](lost-handshake-costs-a-minute.md)
- [A link that lost only large packets stalled the job for good](lost-large-packets-stall-the-job.md)
- [In a job with very many groups, the first crash wedged every host for good](many-groups-make-a-crash-final.md)
- [The 7,001st shared array ejected its rank](many-shared-arrays-eject-the-rank.md)
- [When a few hosts die, most of the others connect to each seed](most-hosts-turn-to-one-after-faults.md)
- [Under MPICH's `mpirun`, each process was a job of one rank](mpich-gives-jobs-of-one-rank.md)
- [`balance_rails` and `RailGroup` left survivors disagreeing after a crash, and their bits depended on the route](native-path-splits-survivors.md)
- [A restarted rank was told of a departure that was meant for its predecessor](new-process-gets-its-predecessors-error.md)
- [With PyTorch 2.11, every `save_checkpoint` raised `AttributeError`](no-checkpoint-on-the-oldest-pytorch.md)
- [After all ranks have left a `Replica`'s loop early, a collective raises `Aborted`](no-collective-works-after-a-break.md)
- [With PyTorch 2.11, the flight recorder wrote no file when an operation timed out](no-flight-recorder-on-the-oldest-pytorch.md)
- [After a `Timeout` in PyTorch's backend, waiting again reported success and left the tensor as it was](no-way-on-after-a-backend-timeout.md)
- [Two launches of one command, each of which is first on some hosts, are summed with each other](one-command-launched-twice-at-once.md)
- [A `break` of one rank alone makes a replacement leave the loop too](one-ranks-break-is-taken-for-the-jobs.md)
- [A job of one replica was refused a new layer with a new optimizer](one-replica-is-refused-a-new-layer.md)
- [A table that is trained outside the model passes for a copy if its first row does](only-a-tables-first-values-are-compared.md)
- [By default only one NIC was used, in silence, so a slow one carried all the bytes](only-one-nic-is-used.md)
- [In the body of `Replica.iterations`, an uncaught `Aborted` from a call of the library's own ends every survivor](own-call-in-a-loop-kills-survivors.md)
- [The communicator's own calls overtook those of the default process group](own-call-overtakes-the-backend.md)
- [`init` ran an agent that another user had planted, and gave it the token](planted-agent-is-run.md)
- [An `irecv` that was posted early timed out unseen, and its message was lost while the `send` succeeded](posted-receive-loses-its-message.md)
- [`Replica` stalled for minutes if PyTorch was not in `site-packages`](pytorch-outside-site-packages-is-searched-whole.md)
- [An operation that was queued behind a sparse sum could be left out, and later calls were then paired wrongly](queued-operation-is-left-out.md)
- [A rank that closed in an exception's handler and then called `os._exit(0)` looked as if it had crashed](quick-exit-after-a-close-looks-like-a-crash.md)
- [A rank that died between two jobs of one program was not restarted into the second](rank-dies-between-two-jobs.md)
- [A rank in a process group of its own outlived its launcher](rank-in-its-own-group-outlives-the-launcher.md)
- [A rank that started over in the same process brought its untrained shard into the running job](rank-starts-over-into-the-running-job.md)
- [A rank that was paused or cut off as the job ended waited for the whole `timeout`](rank-that-is-out-at-the-end-hangs.md)
- [The recipe for Ray showed the token to every user of the machine](ray-recipe-shows-the-token.md)
- [Small RDMA payloads each held a buffer of 1 MiB, and a test was killed for memory](rdma-receive-buffers-exhaust-memory.md)
- [Reductions of rare types gave wrong numbers or raised, and `reduce` took a root that doesn't exist](reductions-of-rare-types.md)
- [One refused connection was taken as proof of death, so a firewall lost the state or hung the job](refused-connection-loses-the-state.md)
- [A replacement that had been refused still evicted the live host, and the state with it](refused-replacement-evicts-the-live-host.md)
- [After a relaunch under torchrun, a new worker was summed with an orphan of the old launch](relaunch-sums-with-an-orphan.md)
- [A second launch of one command joined the first if it had another `TMPDIR`](relaunch-with-another-tmpdir-joins-the-last-launch.md)
- [After a power cut, a relaunch with other seeds waited for the old job's whole `timeout`](relaunch-with-other-seeds-waits-out-the-timeout.md)
- [Two changes to the protocol for speed had no simulation of their own](reordering-and-moving-rows-were-unchecked.md)
- [A replacement read its `DataLoader` from the start, in silence](replacement-rereads-its-data.md)
- [Replayed datagrams of a dead host kept the spare from taking its place](replayed-gossip-keeps-a-spare-waiting.md)
- [Datagrams that were recorded during one launch could restart a later one](replayed-gossip-restarts-a-later-launch.md)
- [Six mistakes in a `Replica` script ended with wrong weights and exit code 0](replica-accepts-mistakes.md)
- [After a restart, the ranks of a tensor-parallel group drew different dropout masks, and came to hold different models](restart-splits-generators.md)
- [A restarted rank could not learn that its job was over, and held its host for over 100 minutes](restarted-rank-waits-for-a-job-that-is-over.md)
- [While half of the hosts were paused, ranks that crashed in turn were not taken back, and the job ended](restarted-rank-waits-out-a-pause.md)
- [A `scheduler.step()` that was left between loops or in `on_commit` spoilt the schedule in silence](scheduler-stepped-outside-the-body.md)
- [A second `Batches` of one loader shuffled otherwise in a replacement](second-batches-shuffles-otherwise.md)
- [A second launch was summed with the first if the first one's launcher had been killed on that host, or was a plain job's spare](second-launch-follows-a-killed-launcher.md)
- [A second launch from another login is summed with the first if the first has failed on that host](second-launch-looks-like-a-repair.md)
- [A second launch of one command was summed with the first if the first had failed on that host](second-launch-replaces-a-failed-host.md)
- [When two hosts died together, the second spare could wait another `--host-timeout`](second-spare-waits-for-a-stale-vote.md)
- [`trunc_normal_`, a barrier before the loop, or a learning rate from NumPy made every replacement fail](set-up-habits-fail-in-a-replacement.md)
- [Under a copy of bash with another name, a rank missed its launcher's signal](shells-are-told-by-their-names.md)
- [Under `max_slowdown`, cuts of 60 to 150 ms dropped healthy hosts](short-cuts-drop-healthy-hosts.md)
- [A signal that a rank handled ended its helper, if a script had started the rank](signal-ends-a-shielded-helper.md)
- [On older kernels a periodic signal hung a large call for ever, past its timeout](signals-hang-a-large-allocation.md)
- [After an asynchronous operation timed out without being made, the next one took its step](skipped-operation-shifts-later-calls.md)
- [A rank that closed on its way out of an error ended the job if its exit was slow, if another launcher had started it, or in C](slow-exit-after-a-close-ends-the-job.md)
- [`driftsum status` could not ask a job of `deploy/slurm.sbatch`](slurm-recipe-hides-its-token.md)
- [`Replica` accepts four mistakes that it can't tell from right scripts](some-mistakes-look-like-right-scripts.md)
- [A `save_checkpoint` that not all ranks called stopped the job](some-partial-saves-stop-the-job.md)
- [With `--restart-job`, a spare had a job trained again whose ranks had all closed](spare-has-a-closed-job-trained-again.md)
- [With `--restart-job`, a spare that takes a place after all ranks have closed may have the job trained again](spare-in-a-dead-hosts-place-trains-again.md)
- [A network split can lose the state if the job has spare hosts](spares-replace-the-side-that-trains.md)
- [A host that had been cut off came back and evicted a healthy one](stale-accusation-evicts-a-healthy-host.md)
- [After one stalled lane, the next stall cost twice as long, however much later it came](stall-timeout-stays-doubled.md)
- [A peer could make a newcomer take its bytes for pointers](state-from-a-peer-becomes-pointers.md)
- [`StateLost` from a call before the loop did not stop the restarts](state-lost-in-set-up-keeps-restarting.md)
- [A newcomer got a plain `dict` for a subclass of `Counter`, with no error](subclass-gets-past-the-check.md)
- [A CPU tensor could not be resized after a collective](tensor-cannot-be-resized.md)
- [If the first replica was lost in iteration 0, the job kept its weights and lost its buffers](the-first-replica-s-buffers-die-with-it.md)
- [The job trained from another replica's random weights, and not from the first replica's pretrained ones](the-initial-weights-are-lost.md)
- [A program's next job waited for `timeout` if a rank had failed between the two](the-next-job-waits-for-a-timeout.md)
- [The search for outside parameters ran the `__iter__` of a script's list](the-search-for-strays-iterates-over-data.md)
- [The search for outside parameters can crash a process in which another thread trains](the-search-for-strays-races-with-a-thread.md)
- [The watch for parameters outside the model broke two right scripts](the-watch-for-strays-breaks-right-scripts.md)
- [An empty token, or one that is not UTF-8, gave a job with no secret](token-is-dropped-in-silence.md)
- [One `TooManyMissing` turned `--restart` off for good](too-many-missing-ends-restarts.md)
- [Under torchft, a late wait said "the communicator is closed" instead of why it had failed](torchft-hides-why-an-operation-failed.md)
- [With TorchTitan, a replica that woke from a pause deleted the checkpoint that another was writing](torchtitan-deletes-another-replicas-checkpoint.md)
- [With TorchTitan, a replica that woke after a later checkpoint was whole failed in its own save](torchtitan-purges-a-very-late-writers-folder.md)
- [TorchTitan with replicas left a periodic checkpoint out if its writer was killed](torchtitan-skips-a-killed-writers-checkpoint.md)
- [With TorchTitan, an earlier run's last checkpoint was taken for this run's](torchtitan-trusts-an-earlier-runs-last-checkpoint.md)
- [TorchTitan with replicas deleted each checkpoint that it had written, and reported success](torchtitans-checkpoints-are-deleted.md)
- [Two launches of `driftsum run` with one hostfile and one token were one job](two-launches-are-one-job.md)
- [Two lone saves in one body timed out, instead of being refused](two-lone-saves-in-a-body-time-out.md)
- [`Replica` accepted data that was zipped with its loop, and a second optimizer outside `state`](two-mistakes-go-unseen.md)
- [Hosts that are killed before they say that they have finished stop the rest](unannounced-finish-stops-the-rest.md)
- [Hosts that were given different `-n` waited for `timeout`, and the error blamed `DRIFTSUM_JOB`](unequal-n-is-not-named.md)
- [An asynchronous call whose timeout nobody saw never got its sum](unheard-timeout-loses-the-result.md)
- [`Replica` moved parameters that had no gradient, and `backward()` could return before the average](unused-parameters-move.md)
- [A host whose NIC can't send a few frames within `patience` is evicted as silent](very-slow-nic-is-taken-for-silent.md)
- [A block was made void though its loop would have gone on, and that rank lost a batch](void-block-costs-a-right-loop-a-batch.md)
- [A wait after `close()` succeeded with another group's bytes](wait-after-close-gives-other-bytes.md)
- [A save after Ctrl-C published half an update](S3-a-save-publishes-half-an-update.md)
- [A save in a body held half an iteration](S10-a-save-in-a-body-holds-half-an-iteration.md)
- [An abort did not undo a module's extra state](T7-an-abort-leaves-extra-state.md)
- [A lost mount restarted a job from 0, and its checkpoints were then deleted](S1-a-lost-mount-restarts-the-job.md)
- [A launch whose folder was not mounted started from 0](H2-a-launch-without-its-mount.md)
- [A slow backup of a live folder restored to iteration 0](S14-a-slow-backup-restores-to-0.md)
- [The folder's lock failed open, and a job resumed a colleague's state](O1-the-folders-lock-fails-open.md)
- [A launch that was typed twice made two jobs in one folder](L3-a-launch-typed-twice.md)
- [`~` or a URL in `DRIFTSUM_CHECKPOINTS` saved into the working directory](O2-a-url-as-the-folder.md)
- [Settings from a file with CRLF, or under a similar name, were misread](O10-saved-settings-are-misread.md)
- [A paused host with a wrong clock replaced a later save](K11-a-paused-host-replaces-a-later-save.md)
- [A repaired host lacked the launch's variables](L11-the-repair-line-lacks-the-settings.md)
- [`--via` outwaited its job, and ignored Ctrl-C](O8-via-outwaits-its-job.md)
- [`--via` hung with 341 of 512 hosts started](O9-via-hangs-half-started.md)
- [Under TorchTitan, one paused rank killed the healthy replicas](N1-one-paused-rank-kills-the-healthy-replicas.md)
- [An old automatic checkpoint beat TorchTitan's newer ones](N2-an-old-automatic-checkpoint-beats-torchtitans.md)
- [After a writer's disk error, nobody wrote TorchTitan's checkpoint](N3-a-failed-writer-leaves-the-checkpoint-out.md)
- [TorchTitan validated on one replica's share](N5-torchtitan-validates-on-one-share.md)
- [A pre-empted TorchTitan job could not resume on more replicas](N6-torchtitan-cannot-resume-on-more-replicas.md)
- [TorchTitan could not start without a host](N7-torchtitan-cannot-start-without-a-host.md)
- [A replacement overwrote a finished stage's files with untrained weights](F1-a-replacement-overwrites-a-finished-model.md)
- [A job exited with 0 and no final model](F3-exit-0-with-no-final-model.md)
- [A paused writer replaced the final model](F4-a-paused-writer-replaces-the-final-model.md)
- [A torn `save_state` loaded](F5-a-torn-save-state-loads.md)
- [`total / len(loader)` was too large by the number of ranks](F6-the-mean-loss-grows-with-the-ranks.md)
- [A second pass over the training loader was empty](F7-a-second-pass-is-empty.md)
- [After `load_state`, a second phase trained nothing](F8-a-second-phase-trains-nothing.md)
- [A stream lost rows, or never ended](F9-a-stream-loses-rows.md)
- [`save_model` saved nothing beside the script's own configuration](W1-save-model-saves-nothing.md)
- [A resumed script that trains in rounds skipped rounds](W2-resumed-rounds-are-skipped.md)
- [TorchTitan tried to resume from its model-only export](W3-torchtitan-resumes-from-an-export.md)
- [An upgraded TorchTitan job went back to its `load_step`](W4-an-upgraded-job-goes-back-to-load-step.md)
- [An upgrade lost the place in a stream](W5-an-upgrade-loses-a-streams-place.md)
- [A resume on other ranks with the same global batch skipped rows](W6-a-resize-with-one-global-batch-skips-rows.md)
- [A replacement waited at a barrier of a job that had failed](W7-a-replacement-waits-in-a-failed-job.md)
- [`evaluate(total) / len(loader)` was too small by the number of ranks](W8-a-mean-after-evaluate-shrinks.md)
- [After training, rank 0 read half of the training loader](W9-rank-0-reads-half-of-the-training-loader.md)
- [A kill in a pass over the training loader, between two phases, ended the job](W10-a-kill-between-phases-ends-the-job.md)
- [A rollback by `load_state` began at epoch 0](W11-a-rollback-begins-at-epoch-0.md)
- [The Trainer's `predict` ignored `set_seed`](W12-predict-ignores-the-scripts-seed.md)
- [Accelerate's save hooks ran with no heal or save](W13-save-hooks-run-without-a-save.md)
- [Each barrier of the set-up cost a file descriptor](W15-barriers-use-up-files.md)
- [Under Lightning, a forked child ignored `terminate()`](W16-a-child-ignores-terminate.md)
- [`even_batches=False` was ignored](F11-even-batches-is-ignored.md)
- [After training, gathers and sums lacked ranks](F12-gathers-after-training-lack-ranks.md)
- [A repeated evaluation drew other numbers](F13-an-evaluation-draws-other-numbers.md)
- [Two loaders with persistent workers differed after a kill](F15-two-loaders-differ-after-a-kill.md)
- [A seeded collator started again in a replacement](F16-a-seeded-collator-starts-again.md)
- [A resumed Trainer that lost rank 0 as it began ended with other weights](F18-a-resumed-trainer-goes-back-to-batch-0.md)
- [What Accelerate's hooks save was not healed](R2-accelerates-hooks-are-not-healed.md)
- [Lightning's second emergency save was skipped](R3-a-second-emergency-save-is-skipped.md)
- [Lightning's save on SIGTERM was turned off](R4-lightning-saves-nothing-at-sigterm.md)
- [A resumed Trainer kept its old number of steps and epochs (R5, R10)](R5-a-resumed-trainer-ends-early.md)
- [A resume on more ranks never ended](R6-a-resume-on-more-ranks-never-ends.md)
- [`BackboneFinetuning` ended the job when it unfroze](R7-finetuning-fails-when-it-unfreezes.md)
- [Accelerate drew other numbers at an epoch's start after a resume](R8-other-draws-at-an-epochs-start.md)
- [Accelerate's save in a signal's handler skipped a batch](R9-a-save-amid-a-step-skips-a-batch.md)
- [A fresh start overwrote numbered checkpoints](R11-a-fresh-start-overwrites-numbered-checkpoints.md)
- [A corrupt replica's automatic checkpoint replaced the healthy majority](S12-a-corrupt-replica-is-saved.md)
- [A host that once left was believed dead for ever](L1-a-host-that-left-is-dead-for-ever.md)
- [A host that was given up took the job back](L2-a-host-that-was-given-up-takes-the-job-back.md)
- [`--give-up-after` ignored the program's `timeout`](L5-give-up-after-ignores-the-programs-timeout.md)
- [A silent last copy was given up by default, with no checkpoint to go back to](K16-a-last-copy-is-given-up-by-default.md)
- [A false `evict` trained a finished job again](LA4-a-refuted-evict-trains-a-finished-job.md)
- [A host's only rank that died between two jobs was not restarted](LA5-a-rank-that-dies-between-two-jobs.md)
- [Spares missed that the hosts had left](spares-miss-that-the-hosts-leave.md)
- [Two reboots stalled a job that runs on half of its hosts](LA2-two-reboots-stall-a-job-on-half.md)
- [A very high `max_missing` needed more hosts to start](Q6-a-very-high-max-missing-needs-more.md)
- [Spares with a longer hostfile were let in, and split the job](L6-another-hostfile-splits-the-job.md)
- [New machines on the lines of cut-off hosts made a second job](H1-new-machines-on-the-lines-of-cut-off-hosts.md)
- [A view of half the places was smaller than the count assumed](H3-a-view-of-half-the-places-is-passed-over.md)
- [A new agent forgot who had left](L9-a-new-agent-forgets-who-has-left.md)
- [A replaced host stalled the next recovery](K24-a-replaced-host-stalls-the-next-recovery.md)
- [`save_checkpoint` confirmed the state of a replica that was later outvoted](K13-a-corrupt-replicas-save-is-confirmed.md)
- [After a caught `Timeout`, later calls succeeded while an array lacked its sum](D1-a-done-call-lacks-its-sum.md)
- [Calling again after a `Timeout` summed a gradient twice](D4-calling-again-sums-twice.md)
- [A wait in a callback never got the result of a call that had timed out](D8-a-wait-in-a-callback-never-ends.md)
- [Two users' jobs were summed together inside a replica](O3-two-jobs-meet-in-one-store.md)
- [Under a default ACL, others could read the Slurm recipe's token](O4-the-recipes-token-is-readable.md)
- [A job that Slurm pre-empted with a grace time was never requeued](O5-a-grace-time-prevents-the-requeue.md)
- [With a read-only home, a timeout became a hang](O6-a-read-only-home-hides-a-timeout.md)
- [Under HSDP with offloading, `backward()` returned before the gradients were on the CPU](G5-offloaded-gradients-are-unfinished.md)
- [`stop()` on SIGTERM ended the training for good](S2-a-stop-on-sigterm-ends-the-training.md)
- [A job that resumed by itself ignored a later `load_checkpoint`](S8-load-checkpoint-is-ignored-in-a-resume.md)
- [After a resume with a greater count, no replacement could join](S16-no-replacement-after-a-greater-count.md)
- [With shards, a fault that cut every `on_commit` short changed the weights](US5-shards-skip-a-hook-that-was-cut-short-in-all.md)
- [With a metric that `training_step` makes, no replacement could join](US3-a-metric-that-training-makes-takes-no-replacement.md)
- [A resume on more replicas ran the lines between loops again](S6-other-counts-repeat-the-lines-between-loops.md)
- [Shards loaded different checkpoints, and trained on together](S7-shards-load-different-checkpoints.md)
- [`save_checkpoint` lost `eval()` and an unfreezing](S9-a-checkpoint-loses-eval-and-an-unfreezing.md)
- [A resumed model lost its type](S13-a-resumed-model-loses-its-type.md)
- [After `model.to()`, one kill ended the job](T18-a-converted-model-cannot-be-healed.md)
- [A damaged `save_checkpoint` loaded in silence](S15-a-damaged-checkpoint-loads.md)
- [A second optimizer in `state` was never stepped](T8-a-second-optimizer-is-never-stepped.md)
- [Gradients of modules in `state` were never cleared](T9-gradients-in-state-are-never-cleared.md)
- [A parameter that the body unfroze was not averaged](T10-an-unfrozen-parameter-is-not-averaged.md)
- [A rank that skipped `backward()` parted the replicas](T11-a-skipped-backward-parts-the-replicas.md)
- [DDP's reducer ran beside `Replica`'s](T13-ddps-reducer-runs-beside-replicas.md)
- [A gradient that the update kept was overwritten](T14-a-kept-gradient-is-overwritten.md)
- [`SparseAdam` lost rows](T16-sparse-adam-loses-rows.md)
- [FSDP1 was accepted, and clipped before averaging](T17-fsdp1-is-accepted.md)
- [A batch norm in `state` raised `Diverged`](T20-a-norm-in-state-diverges.md)
- [Two `Batches` shuffled alike](T12-two-loaders-shuffle-alike.md)
- [A replacement read other batches](T3-a-replacement-reads-other-batches.md)
- [A batch of the script's own class was changed twice](T4-a-batch-object-is-changed-twice.md)
- [`partial_sums` shrank HSDP's gradients](T5-partial-sums-shrinks-hsdps-gradients.md)
- [A pipeline drew other random numbers after a kill](T6-a-pipeline-draws-other-numbers.md)
- [`record` before the first loop saw random weights](T15-a-first-record-sees-random-weights.md)
- [The job trained from random weights, and not the pretrained ones](T2-a-later-replica-trains-from-random-weights.md)
- [A spare or a resumed job waited for nobody's data](M1-a-spare-waits-for-nobodys-data.md)
- [Under TorchTitan, a batch without labels ended its replica](M10-a-batch-without-labels.md)
- [A typed buffer in the state healed as raw bytes](B11-a-typed-buffer-heals-as-bytes.md)
- [A state that could not be carried ended every healthy rank at the first kill](B12-a-bad-state-is-found-at-the-first-kill.md)
- [A borrowed result changed while a forked child held it](D2-a-childs-borrowed-result-changes.md)
- [A forked child saw its parent's later writes to a shared array](D3-a-childs-shared-array-changes.md)
- [`nccl-check` passed a plugin whose closed lanes still write](G2-the-check-passes-a-late-writer.md)
- [The plugin lost a send that it had reported as done](G1-a-finished-send-is-lost.md)
- [A NIC that led nowhere stopped the plugin's working one](G3-a-dead-detour-stops-a-working-nic.md)
- [An outage of all data NICs failed the plugin](G4-an-outage-fails-the-plugin.md)
- [An ordinary user's agent ended when many shared arrays were in flight](O7-descriptors-in-flight-end-the-agent.md)
- [A resume on a reordered mesh scrambled the weights](S11-a-reordered-mesh-scrambles-the-weights.md)
- [The Trainer could not accumulate gradients on one rank](the-trainer-cannot-accumulate-on-one-rank.md)
- [Under `--restart`, spares started a lost job from 0](M9-spares-start-a-lost-job-from-0.md)
- [A rerun's second save needed room for three checkpoints](J1-a-rerun-needs-room-for-three-saves.md)
- [A host that serves the folder waited for a mount](J2-the-file-server-waits-for-a-mount.md)
- [Another machine's scratch disk blocked a new job](J3-another-machines-note-blocks-a-job.md)
- [An ousted launch locked its successor out](J4-an-ousted-launch-locks-its-successor-out.md)
- [A disk that took no new file kept a job from resuming](J5-no-resuming-without-a-new-file.md)
- [`--via` gave up a host that answered](J6-via-gives-up-a-host-that-answers.md)
- [A token with a newline no longer matched](J7-a-token-with-a-newline-no-longer-matches.md)
- [`DRIFTSUM_TOKENIZER` was taken for the token](J8-a-tokenizer-is-taken-for-the-token.md)
- [A restarted rank saved below a bare mount point](J9-a-restarted-rank-saves-below-a-bare-mount-point.md)
- [A lost home took the folder's note along](J10-a-lost-home-takes-the-note-along.md)
- [A repair after the folder's deletion ended all saves](J11-a-repair-after-a-deletion-ends-all-saves.md)
- [A named launch that was typed twice shared its folder](J12-a-named-launch-typed-twice-shares-the-folder.md)
- [A resume shuffled an epoch's own loader anew](Y1-a-loader-for-each-epoch-is-shuffled-anew.md)
- [A save during an evaluation left layers frozen for good](Y2-a-save-in-an-evaluation-freezes-the-model.md)
- [An object that a batch only named was a copy in a retry](Y3-a-batchs-task-is-a-copy-in-a-retry.md)
- [A batch with a `__getattr__` ended the job](Y4-a-batch-with-getattr-ends-the-job.md)
- [`p.grad += 0.01 * p` ended the job](Y5-a-gradient-cannot-be-changed-in-place.md)
- [Nobody averaged a DDP in `state` outside a body](Y7-a-ddp-in-state-is-not-averaged-outside-a-body.md)
- [An optimizer that another's hook stepped was stepped twice](Y8-a-chained-optimizer-is-stepped-twice.md)
- [A save after a forward pass of FSDP2 could not be loaded](Y9-a-save-after-an-fsdp-forward-cannot-be-loaded.md)
- [A replacement ran the lines between two `Replica`s on NaN](Y11-a-replacement-computes-with-nan.md)
- [`Batches` started workers for every epoch that it skipped](Y12-seeking-starts-workers-for-every-epoch.md)
- [After one failed `monitored_barrier`, none passed again](X1-a-monitored-barrier-never-passes-again.md)
- [An asynchronous retry of a strided tensor gave the peer a wrong sum](X2-a-retry-of-a-packed-copy.md)
- [A sparse sum was `done()` without its result](X5-a-sparse-sum-is-done-too-soon.md)
- [A buffer of `char` in the state ended a healthy job](X6-a-char-buffer-is-refused.md)
- [A `Fraction` that had grown ended every donor in turn](X7-a-long-fraction-ends-every-donor.md)
- [A wait behind a timed-out sum took the job's timeout, not its own](X10-a-wait-outlasts-its-own-limit.md)
- [A replaced machine's save outranked the next launch](Q7-a-replaced-machines-save-outranks-the-job.md)
- [An evicted host's save outranked the job](Q8-a-given-up-hosts-save-outranks-the-job.md)
- [A pre-emption before the first commit ended the job](Q3-an-early-preemption-ends-the-job.md)
- [A returning host let spares start a lost job from 0](Q4-a-returning-host-lets-spares-start-from-0.md)
- [A host that woke from a pause vouched for a silent one](a-woken-host-vouches-for-a-silent-one.md)
- [A call that was given up overwrote its array later](PA1-a-given-up-call-overwrites-its-array.md)
- [An iteration committed what it had made of a missing sum](PA2-an-iteration-commits-without-a-sum.md)
- [`done()` after `rejoin()` wrote an old sum](PA4-done-after-rejoin-writes-an-old-sum.md)
- [A blocking retry on a worker thread was summed twice](PA5-a-blocking-retry-on-a-thread-sums-twice.md)
- [A retry with a strided input was gathered twice](PA6-a-retry-of-a-strided-input-is-gathered-twice.md)
- [A repeated barrier opened the peers' next one](PA7-a-repeated-barrier-opens-the-next.md)
- [`close()` waited for a held call's timeout](PA8-close-waits-for-a-held-call.md)
- [Freeing an unfinished request ended the job](PA9-a-freed-request-ends-the-job.md)
- [A rank's exit code deleted the checkpoint that another host had confirmed](SV1-an-exit-code-deletes-a-checkpoint.md)
- [A fork server's child ignored an early `terminate()`](SV2-a-child-ignores-an-early-terminate.md)
- [A job that grew was refused for its host's own argument](SV3-a-job-that-grows-is-refused.md)
- [`close()` after SIGTERM did not save a state that has a clock in it](SV5-close-skips-a-state-with-a-clock.md)
- [Two groups of the same ranks, each made at its first use, ended a healthy job](SV4-groups-made-at-first-use-are-refused.md)
- [A kill of rank 0 changed a buffer](F17-a-kill-of-rank-0-changes-a.md)
- [A replica's own buffers became another's in a heal](K19-a-replicas-own-buffers-become-anothers-in.md)
- [With a torchrun for each replica, a replacement could lack state](M5-with-a-torchrun-for-each-replica-a.md)
- [An abort didn't undo a change to `optimizer.state`](U12-an-abort-doesnt-undo-a-change-to.md)
- [A save under `eval()` forgot a lasting freeze](CN5-a-save-forgets-a-lasting-freeze.md)
- [A death before DDP was built ended the job](U7-a-death-before-ddp-is-built-ends.md)
- [With another library inside, a hung rank outlasts the hang timeout](RJ2-a-hung-rank-with-gloo-inside-is-not-killed.md)
- [A slow sync has its checkpoint deleted](RJ4-a-slow-sync-has-its-checkpoint-deleted.md)
- [With another library inside, a short cut loses the state](RJ1-a-cut-of-tied-replicas-loses-the-state.md)
- [With Gloo inside, one kill can restart every replica](K8-with-gloo-inside-one-kill-can-restart.md)
- [A handler for SIGUSR1 has a finished job trained again](SG2-a-handler-for-sigusr1-has-a-finished-job-trained-again.md)
- [A clock in the state lets a state that no commit had be saved](SG3-a-clock-lets-a-changed-state-be-saved.md)
- [A host that slept through a pre-emption is told that the job has finished](SG4-a-paused-host-takes-a-pre-emption-for-the-end.md)
- [Under Accelerate, a replacement read its phase from a checkpoint that had since been deleted](AC1-a-replacement-reads-its-phase-from-a-deleted-checkpoint.md)
- [`accelerator.save` between micro-batches stalled the job while rank 0 was out](AC2-a-save-between-micro-batches-stalls-the-job.md)
- [Under Accelerate, a replacement read a later phase in an overwritten checkpoint](AC3-a-replacement-reads-a-later-phase-in-an-overwritten-checkpoint.md)
- [Accelerate's checkpoints from the build a967fb16 did not load](AC4-a-checkpoint-of-an-unreleased-build-does-not-load.md)
- [A repeated `on_train_epoch_end` logged a wrong mean](AD3-lightning-repeated-epoch-end-sees-one-batch.md)
- [One host that is short of memory ends all ranks](B1-one-host-that-is-short-of-memory.md)
- [Near a memory limit, an agent's death kills its rank](B13-near-a-memory-limit-an-agents-death.md)
- [A replacement joins a program's second job with the first one's code](B6-a-replacement-joins-a-programs-second-job.md)
- [A rank under `ulimit -v` retried for ever](B8-a-rank-under-ulimit-v-retries-for.md)
- [One kill lost a pipelined job's state](CN1-one-kill-fails-every-pipelines-last-stage.md)
- [In a second call of `epochs`, a replacement shuffled otherwise](CN2-a-second-call-of-epochs-shuffles-otherwise.md)
- [A pipeline on Gloo drew other random numbers after a kill](CN3-a-gloo-pipeline-draws-other-numbers.md)
- [After a kill, a second schedule wiped the first one's gradients](CN4-a-second-schedule-wipes-the-gradients.md)
- [A kill in a pipeline's evaluation crashed the healthy last stage](CN6-a-kill-in-a-pipelines-evaluation.md)
- [30,000 open tags freeze the agent](D6-30000-open-tags-freeze-the-agent.md)
- [An abort averages a teacher twice](F14-an-abort-averages-a-teacher-twice.md)
- [A kill of rank 0 leaves the best model unsaved](F2-a-kill-of-rank-0-leaves-the.md)
- [Under Accelerate, calls of `epochs` with equal counts were not told apart](F8-equal-phases-are-not-told-apart.md)
- [A replay leaves out the copy of its data, and trains on another file](GS1-a-replay-skips-a-copy-of-its-data.md)
- [A replay deletes every checkpoint](GS10-a-replay-deletes-the-newest-checkpoint.md)
- [After a resume with more replicas, a mean between loops gave each rank its own input](GS11-a-resized-resume-misses-a-recorded-mean.md)
- [With a large state, a loop whose count depends on `state` takes no replacement](GS12-a-large-state-leads-a-replacement-to-another-loop.md)
- [A pipeline that evaluated between loops took no replacement](GS13-a-pipeline-that-evaluates-takes-no-replacement.md)
- [Lightning forgot its best figure so far](GS14-lightning-forgets-its-best-figure-so-far.md)
- [After a kill of rank 0, the Trainer began an epoch twice](GS15-the-trainer-begins-an-epoch-twice.md)
- [A replacement puts older weights in `best.pt`](GS2-a-replacement-puts-older-weights-in-the-best-file.md)
- [A replaced source of `broadcast_object_list` kept its own value](GS3-a-replaced-source-keeps-its-own-object.md)
- [A repeated step updates an earlier `Replica`'s model twice](GS4-a-repeated-step-updates-an-earlier-model-twice.md)
- [Going back ties the weights to their average](GS5-going-back-ties-the-weights-to-their-average.md)
- [A repeated `on_commit` that removes a file fails for ever](GS6-a-repeated-hook-that-removes-a-file-fails-for-ever.md)
- [Accelerate trained the second phase from the first phase's automatic checkpoint](GS7-a-later-phase-trains-from-an-earlier-ones-place.md)
- [Under Accelerate, a replacement that left a phase out never joined](GS8-a-replacement-that-leaves-a-phase-out-never-joins.md)
- [Under Accelerate, an agent's death at a gather after the step lost the state](GS9-an-agents-death-at-a-gather-loses-the-state.md)
- [A replacement kept a finished warm-up's setting](HK1-a-replacement-keeps-a-finished-warm-ups-setting.md)
- [`SpikeDetection` was refused where nothing heals](HK10-spike-detection-is-refused-where-nothing-heals.md)
- [With both checkpoint hooks, all of a module's data was copied in every step](HK11-checkpoint-hooks-have-all-data-copied-in-every-step.md)
- [A replacement overwrote the best model with a worse one](HK2-a-replacement-overwrites-the-best-model.md)
- [Every replacement crashed for lack of an attribute](HK3-every-replacement-lacks-an-attribute.md)
- [A replacement made a collective alone, and the job hung](HK4-a-replacement-makes-a-collective-alone.md)
- [A list's stale copy replaces a declared average](HK5-a-stale-list-replaces-a-declared-average.md)
- [An average in a helper object takes a repeated step twice](HK6-a-helpers-average-takes-a-step-twice.md)
- [A replayed `fit` lacks what the checkpoint's hooks keep](HK7-a-replayed-fit-lacks-its-hooks-state.md)
- [A number's first change counts twice in a replacement](HK8-a-numbers-first-change-counts-twice.md)
- [A sliding window, or a dense metric, slowed every step](HK9-a-window-or-a-dense-metric-slows-every-step.md)
- [A broadcast gives a replacement its own value](K1-a-broadcast-gives-a-replacement-its-own.md)
- [A `break` beside a kill ends the job](K12-a-break-beside-a-kill-ends-the.md)
- [With no token any local user can join, and a public NIC carries plain text](K22-with-no-token-any-local-user-can.md)
- [`status` forgets a hung rank](K36-status-forgets-a-hung-rank.md)
- [A kill before a hook's gather ends the job](K5-a-kill-before-a-hooks-gather-ends.md)
- [An exception beside a kill passes for `break`](K7-an-exception-beside-a-kill-passes-for.md)
- [A paused rank blocks a true `evict`](LA1-a-paused-rank-blocks-a-true-evict.md)
- [A replacement that skips a program's first job is refused](LA3-a-replacement-that-skips-a-first-job.md)
- [A deleted folder makes a job give a silent last copy up](LA6-a-deleted-folder-gives-a-last-copy-up.md)
- [The Trainer may resume an older automatic checkpoint, and delete the one that it was given](M6-the-trainer-may-resume-an-older-automatic.md)
- [A SIGTERM during the final save made a spare fail a finished job](PL1-a-spare-fails-a-finished-job.md)
- [One small sum in each of 16,000 groups froze the agents](PL2-sums-in-many-groups-freeze-the-agents.md)
- [A SIGTERM after `close()` had the job trained again](PL4-a-signal-after-close.md)
- [`driftsum drain` waited for ever for a host that had died](PL5-drain-waits-for-a-dead-host.md)
- [Spares alone never give a silent host up](Q2-spares-alone-never-give-a-silent-host.md)
- [A Trainer that had finished ignores a greater number of epochs](R10-a-trainer-that-had-finished-ignores-a.md)
- [A SIGTERM between two epochs ended an unfinished job with 0](SG1-an-unfinished-job-exits-with-0.md)
- [A resume from the best epoch's save was refused](ST2-a-resume-from-the-best-epoch-is-refused.md)
- [A replay failed at a folder that it had not removed](ST3-a-replay-fails-at-a-folder-that-it-has-not-removed.md)
- [A replacement failed in the body of an old `break`](ST4-a-replacement-fails-in-the-body-of-an-old-break.md)
- [With shards, a kill before `on_commit`'s mean changed the weights](ST5-shards-keep-a-mean-that-has-lacked-a-replica.md)
- [A replay never ended its pruning of old files](ST6-a-replay-never-ends-its-pruning-of-old-files.md)
- [A shard that had made its save again still failed the job](ST7-a-shard-that-has-saved-again-fails-the-job.md)
- [An evaluation that a kill cuts short leaves its weights in the model](T1-an-evaluation-that-a-kill-cuts-short.md)
- [No replacement can join after pruning](T19-no-replacement-can-join-after-pruning.md)
- [An abort doesn't undo what `on_save_checkpoint` or a data module saves](U1-an-abort-doesnt-undo-what-on-save.md)
- [A stop amid accumulation skips the last validation and its checkpoint](U10-a-stop-amid-accumulation-skips-the-last.md)
- [An abort forgets `set_trigger()`](U11-an-abort-forgets-set-trigger.md)
- [Validation with persistent workers draws other numbers after a kill](U13-validation-with-persistent-workers-draws-other-numbers.md)
- [A death before the sanity check ends the job](U14-a-death-before-the-sanity-check-ends.md)
- [A save after `break` resumes inside the finished epoch](U2-a-save-after-break-resumes-inside-the.md)
- [A replacement draws other numbers at its epoch's start](U3-a-replacement-draws-other-numbers-at-its.md)
- [An epoch's first lines run again after a fault](U4-an-epochs-first-lines-run-again-after.md)
- [`estimated_stepping_batches` ends the job](U5-estimated-stepping-batches-ends-the-job.md)
- [A `gather` after the script's own evaluation ends the job](U6-a-gather-after-the-scripts-own-evaluation.md)
- [`LearningRateMonitor` loses records](U8-learningratemonitor-loses-records.md)
- [An abort doesn't undo a callback's tensor](U9-an-abort-doesnt-undo-a-callbacks-tensor.md)
- [Under Accelerate, a kill in an epoch's second pass over the training loader ends the job](W10-a-kill-in-an-epochs-second-pass.md)
- [Each `fit`, `train` or `epochs` keeps another copy of the weights](W14-each-loop-keeps-a-copy-of-the-model.md)
- [`done()` stays false behind a call that timed out](X4-done-stays-false-behind-a-call-that.md)
- [A detached child's borrowed result can change](X8-a-detached-childs-borrowed-result-can-change.md)
- [The plugin for NCCL can lose a forked worker's last send](X9-the-plugin-for-nccl-can-lose-a.md)
- [A rank that fails before `init` blocks a spare](Z10-a-rank-that-fails-before-init-blocks.md)
- [A hung rank's host can't be drained](Z7-a-hung-ranks-host-cant-be-drained.md)
- [With no checkpoints, a job waits for ever once a rank is given up](Z8-with-no-checkpoints-a-job-waits-for.md)
- [A paused host missed the second of two hosts that left](a-paused-host-misses-the-second-leaver.md)
- [An aborted validation tied the weights to their average](an-aborted-validation-ties-the-weights-to-their-average.md)
- [With `SpikeDetection`, the first fault lost the job's state](spike-detection-loses-the-state.md)
- [The Trainer failed with `sync_each_batch`](the-trainer-fails-with-sync-each-batch.md)
- [The Trainer ignored `eval_use_gather_object`](the-trainer-ignores-eval-use-gather-object.md)
- [An abort set half of a callback's lazy state back to None](AG1-an-undo-unsets-half-of-a-lazy-state.md)
- [A large array of which a hook saved a part was not undone](AG2-a-partly-saved-array-is-taken-for-a-constant.md)
- [Under the Trainer, a replacement's hooks of an epoch's start saw another epoch than the job's had](AG3-a-fault-after-an-epoch-that-a-hook-ended.md)
- [Under Accelerate, a resume changed the weights of a script that skips batches and draws noise](AG4-a-resume-of-a-script-that-skips-batches.md)
- [A closed rank's last message could be lost](D7-a-closed-ranks-last-message-can-be.md)
- [One SIGUSR1, however long ago, kept a finished job from being noted in its folder](OT1-an-old-sigusr1-has-a-finished-job-trained-again.md)
- [With Gloo inside, a kill in `on_commit`, or one in each replica, lost the state](OT2-with-gloo-inside-a-kill-in-on-commit-loses-the-state.md)
- [A replica that waited in vain for an heir gave its state up unsaved](OT3-the-last-replica-gives-up-without-saving.md)
- [A reboot between two loops lost the state](OT4-a-reboot-between-loops-loses-the-state.md)
- [A host that can't write took another's file for its own success](OT5-anothers-file-passes-for-a-hosts-own-save.md)
- [Under Accelerate, ranks that replayed an epoch's start together read half a file](R1-ranks-that-replay-together-read-half-a-file.md)
- [An epoch's first hooks ran twice in one process](RC1-an-epochs-first-hooks-ran-twice.md)
- [A replacement set a schedule back to its epoch's start](RC2-a-replay-set-a-schedule-back.md)
- [An `OSError` saved weights that the body had swapped](RC3-an-os-error-saves-swapped-weights.md)
- [A replayed hook read back another value than it had saved](RC4-a-replayed-hook-read-another-save-back.md)
- [A replacement was refused for NaN gradients that its optimizer drops](RC5-a-replacement-is-refused-for-nan-that-it-drops.md)
- [A pre-empted host counted on one that could not save](RJ3-a-pre-empted-host-counts-on-one-that-cannot-save.md)
- [A message behind a dropped handle was never sent](RK1-close-drops-a-withheld-message.md)
- [A rank under `ulimit -v` was lost in a small sum, after its neighbours' large one](RK2-a-small-sum-in-a-neighbours-large-segment.md)
- [After a fault between loops, the job forgot the flag that a `break` had set](RL1-a-breaks-flag-is-forgotten.md)
- [After a loader's error that the script caught, `Batches` began the stream again](RM1-batches-begin-again-after-a-loaders-error.md)
- [An abort set a lazy cache back to None, and left the flag that guards it](RM2-an-abort-unsets-a-cache-that-a-flag-guards.md)
- [A resume reset a persistent metric that had no copy](RM3-a-resume-resets-a-persistent-metric.md)
- [A plain program that stops for another host's SIGTERM was taken to have finished](SG6-a-stop-for-another-host-is-taken-for-the-end.md)
- [After a fault, `trainer_state.json` had the callbacks' state from before the last checkpoint](TC1-the-trainers-last-state-has-stale-callbacks.md)
- [`RunningMean` and `MinMaxMetric` gave other figures after a kill](US1-a-running-mean-is-wrong-after-a-kill.md)
- [With a batch sampler that is its own iterator, a replacement began the epoch again](US10-a-sampler-that-is-its-own-iterator.md)
- [A lasting metric lost a rank's part when another was reset](US11-a-total-loses-a-rank-when-another-metric-is-reset.md)
- [An abort did not undo a declared tensor that began as a class's attribute](US12-an-abort-keeps-a-change-to-a-classs-tensor.md)
- [A module with a `ClasswiseWrapper` could not train](US2-a-classwise-wrapper-ends-the-job.md)
- [With a `MetricTracker`, no replacement could join](US3-a-metric-tracker-takes-no-replacement.md)
- [An abort kept a best loss that had been None](US4-an-abort-keeps-a-best-loss-that-was-none.md)
- [A persistent metric counted the donor's part twice after a kill](US6-a-persistent-metric-counts-a-part-twice.md)
- [An FID that keeps its real features lost a rank's for good](US7-an-fid-loses-a-ranks-real-features.md)
- [Accelerate's `LocalSGD` is silently made synchronous](US8-accelerates-local-sgd-is-made-synchronous.md)
- [Lightning with several training loaders trained on each epoch's first batch alone](US9-several-loaders-repeat-their-first-batch.md)
- [A saved shard of a commit was not matched with a live vote for it](VW1-a-saved-commit-is-not-matched-with-a-live-vote.md)
- [After its agent's death, a rank that had voted saved nothing at a pre-emption](VW2-a-rank-that-has-voted-saves-nothing-under-a-new-agent.md)
- [One rank's `ulimit -v` fails a sum of its neighbours](VW3-one-ranks-ulimit-v-fails-its-neighbours-sum.md)
- [A rank under `ulimit -v` retries for ever if it can't map an older segment](VW4-a-rank-under-ulimit-v-cannot-map-an-older-segment.md)
- [Under NCCL's interface 10, an earlier abort loses a forked worker's last send](VW6-an-earlier-abort-loses-a-forked-workers-last-send.md)
- [After a fault between loops, the job forgot a flag that was set beside `stop()`](LT1-a-fault-between-loops-forgets-a-stops-flag.md)
- [Rank 0's replacement counted a donor's part of a persistent metric again](LT2-rank-0-counts-a-donors-metric-again.md)
- [`wait()` succeeded with no sum in the array, after a late callback](a-late-callback-takes-the-array-back.md)
- [After a `Timeout`, a retry with a copy that is waited for only later is summed again](D4-a-retry-that-is-waited-for-late.md)
- [An asynchronous call read stale bytes from an earlier one's output](a-call-reads-an-unfinished-output.md)
- [The plugin for NCCL used memory that NCCL had taken back](NP1-the-plugin-uses-memory-that-was-taken-back.md)
- [The plugin for NCCL opened no lane through a plugin that needs a CUDA context](NP2-the-plugin-opens-lanes-without-a-context.md)
- [A later communicator took fused NICs for physical ones](NP3-fused-nics-pass-for-physical-ones.md)
- [A call that waits between iterations may save weights that were only swapped in](PA3-a-save-in-a-vote-spoils-the-update.md)
- [A state that is changed after training may become the checkpoint](Z3-an-export-becomes-the-checkpoint.md)
- [After SIGTERM, `close()` saves a changed pickle or array that has a clock in it](SG5-close-saves-a-changed-pickle-that-has-a-clock.md)
- [The launcher misses a rank's exit, and never ends](the-launcher-misses-a-ranks-exit.md)
- [If a host is cut off in a vote and the whole job is then pre-empted, its shards may not make a checkpoint](RL3-a-cut-off-voter-saves-another-iteration.md)
- [A metric that validation updates and never resets loses a rank's part at a kill as an epoch starts](RM4-a-validations-total-loses-a-rank-at-an-epochs-start.md)
