# What changed between f7d8a68 and 0.1.0

The first version, which is commit 2e0c33d.

- `all_reduce`, `reduce_scatter`, `all_gather`, `broadcast` and `barrier`, in groups and asynchronously, from Python, Rust and
  C. Results follow one fixed order of additions.
- `send`, `recv`, `gather`, `scatter`, `all_to_all` and `all_gather` of unequal sizes, from Python, Rust and PyTorch. These and
  `reduce_scatter` move only the bytes that each host needs.
- `borrow=True` gives a result where it lies in shared memory, without a copy. On the CPU, DDP, FSDP2 and `Replica` get their buffers there.
- Routing around slow and dead NICs, hosts and paths, and late ranks, in mid-step. `max_slowdown` goes on without a slow host, whatever its NICs' speeds.
- `driftsum.torch.titan.with_replicas` runs a TorchTitan recipe under `Replica`, with its own backend inside each replica, its checkpoints, and loaders that resume.
- By default a job uses every NIC that reaches its other hosts, and `driftsum status` shows which. `DRIFTSUM_NICS` takes prefixes, `=` and `^`.
  The lab no longer sets it: a program under the lab finds the NICs' names in `LAB_NICS`.
- `driftsum run` lasts. With `--spares`, a spare host takes a dead one's place. After `StateLost` all hosts end together, or with `--restart-job` start again together.
  The count of restarts decays. For this, launchers with `--restart` gossip over UDP, on the agent's port number.
- `driftsum status` finds the token of a local `driftsum run`, and of the Slurm recipe. The recipe has spares, a job name and a metrics port.
- Metrics say what faults cost, and have the label `job_name`. `deploy/monitoring` has alert rules, a scrape configuration and a Grafana dashboard.
- `driftsum status` shows replicas, and names dead hosts and a mesh's groups. Without `--json`, it exits with 3 if something is wrong: **this breaks scripts** that expect 0 whenever a host answers.
- Two tutorials, each run by a test: finding a slow cable on two hosts, and porting an HSDP script.
- A misspelt `DRIFTSUM_*` variable and unequal `-n` are refused. A `max_missing` or `max_slowdown` that can never be used gets a warning.
- A slow NIC is recognised by the frames that it has just carried, and no longer by old round trips. So it is named on busy hosts, and up to
  three quarters of its speed, and an idle healthy one is not. A NIC that loses packets is named too. The warning, the status and the metrics give its MAC and PCI addresses.
- With another library inside, a replica is restarted if an error after a fault made its ranks skip different calls there. That used to hang the job.
  **A Gloo pipeline of over two stages is now restarted after any such error**, even a harmless one.
- A lane that makes no progress for 5 s is dialled again, even if its TCP connection is healthy.
- Hosts that are cut off no longer flood each other with copies of relayed messages.
- A job that loses its quorum but no working rank goes on to its end. A replacement that it could not admit then raises `NoQuorum`, and no longer waits for `timeout`.
- A host that would finish last does only what nobody else can do. Duties also move between racks, and slow paths are noticed in groups of two and three.
- Frames no longer pile up at a relay whose own way onward is slow, and a slow path is noticed even if a slow host came before it.
  A full uplink is no longer taken for slow paths.
- `driftsum sim --account` says where a step's time went, and `--apart` simulates a large sharded job in minutes. `--random` also draws slow paths within groups,
  heavy-tailed lateness and tiny calls, so a seed gives another scenario than before.
- Frames are acknowledged one by one, and the kernel tells busy processors from a slow network, so healthy hosts on fast NICs no longer repeat each other's work.
  Agents that are short of processors handle several packets for each wake-up.
- Frames find their size in a job's first step. A first call no longer waits for all of its fresh pages before it sends.
- From Linux 6.15 on, TCP repairs a loss after 20 ms instead of 200, which helps where switches' queues are shallow.
- Frames are no larger than an agent's measured processor time needs. Small calls keep a network with jitter busy.
- One congestion controller, which needs no rates or timers. `DRIFTSUM_RACK` keeps traffic off oversubscribed uplinks.
- Ranks and hosts may crash, pause or be cut off, and come back with their state, with no coordinator.
- Silence is counted in liveness rounds that a majority has answered, so a host that was cut off gets nobody else evicted. Three bounds are weaker for it:
  a silent host may be left out after 3/4 of `patience` (was 7/8); it may go while only a minority of ranks waits; and a late rank whose clock
  silent hosts keep from starting goes after 2 x `patience`.
- Under `max_slowdown`, a host steps out only after a warning that names its NIC. Short cuts and pauses no longer drop healthy hosts.
  It takes 0.6 to 1.1 s (was 0.4), and tries again on a timer. For a host whose NICs are all slow, a limit under about 1.6 acts as 1.6.
- A host that dies during a view change can be replaced before that change ends, and a bare majority of a large job finds its last voter. Both used to stall the job.
- A rank of an absent replica that is cut off for several views gets the result of its last call outside an iteration, as the others did.
- Known limit: `patience` must exceed the time of a few frames on the slowest NIC, or its host is taken for silent.
- A rank that freezes or hangs with a receive posted is dropped like any other. This changes a promise: an unanswered call excuses a late rank only
  while its program waits.
- Hung replicas are dropped together, also with another library inside. A late rank's clock that is past halfway now outlasts a view change.
- Frames for a late rank, or an input, that an agent has no memory for fail their step with `OutOfMemory`. The agent and the rank stay.
- Groups and tags that are no longer used are freed, at a view change that agents ask for when they have many. This changes a promise too: the
  `report.step` of a tag that was idle may start from 0 again.
- A PyTorch backend, a DDP hook that averages over a step's real members, and `Replica`.
- `Replica` refuses in the first iteration what a fault would break, and raises `Diverged` if replicas differ. Logging and evaluation work while a
  replica is out. `Replica.run` drops errors that follow an abort, and `Batches` resumes a loader.
- The backend has `split_group`, shares a job or a mesh with other backends, and shows in the profiler and the flight recorder.
- A process group for torchft, and tested recipes for TorchTitan, Accelerate, the Hugging Face Trainer, Lightning, DeepSpeed and Ray Train.
- Jobs have names (`DRIFTSUM_JOB`), so several can share a token and hosts. A step that needs a rank which has left for good fails at
  once, and a start that drags on says why.
- Agents authenticate each other with Noise, and `DRIFTSUM_ENCRYPT` encrypts and authenticates all traffic between hosts.
- An experimental RDMA transport (`DRIFTSUM_TRANSPORT=rdma`), which has run only on Soft-RoCE.
- Entering an iteration has one deadline. A host that has missed the end of its job raises `NoQuorum` after 5 s. A small job starts in about 6 ms.
- A manylinux wheel for Python 3.10 and later, a documentation site, and a [compatibility policy](../../docs/reference/compatibility.md).
- Fixed: a wait after `close()` or `abort()` could give another step's bytes; a call whose timeout nobody saw never got its result; a forked child's
  writes reached a shared array; and a worker of a relaunched torchrun could join an orphan's job.
- Fixed: an agent could hang after two idle minutes, grew while ranks kept borrowed results, and panicked when it ran out of addresses. More than
  7,000 shared arrays raise `OutOfMemory`.
- The commands `run`, `demo`, `lab`, `sim`, `bench` and `status`, and Prometheus metrics.

## Fixed

What users of f7d8a68 should distrust. [The journal](../README.md) has a page for each bug, and the README lists [those that are open](../../README.md#known-issues).
Above all, distrust:

- **checkpoints** in a folder that was used twice, or with sharded `state=` or pipeline stages;
- **runs under `Replica`** with FSDP2 and an evaluation in the body, with unused parameters, on a GPU, or with tensor parallelism and a restart;
- **runs under `Replica` in which a rank was replaced**, if the body read from a `DataLoader`, or the optimizer's state had another type than the weights;
- **runs that caught a `Timeout`** from leaving an iteration's block;
- **jobs that shared a hostfile and a token** with another launch of `driftsum run`;
- **sums under PyTorch** after an operation had failed or timed out, and any sum under MPICH's `mpirun`;
- **an exit code of 0** from `driftsum run --restart`, and the checkpoints of a job that it began again from iteration 0.

The formats of checkpoints, of a heal and of the wire have changed. Old checkpoints still load. All hosts of a job need the same build.

In full, with some bugs that came after f7d8a68, and so were only in later commits:

- `Replica` with FSDP2 trained on stale weights after an evaluation in the body, and on an aborted attempt's gradients after a fault. A sharded teacher ended the job at its first restart.
- `Replica` let weight decay and momentum move parameters that had no gradient on any replica. With reentrant checkpoints and an unused parameter, clipping did nothing.
- A job without a token could sum with a process of another machine, if a seed's name resolved only after the agent had started.
- On kernels from before mid-2024, a periodic signal such as a profiler's could hang a large call or `comm.empty` for ever.
- Any user of the machine could freeze an agent, and so its job, for as long as they chose.
- A full disk or an unread terminal under the agent's log killed or stopped the agent. A rank without standard error was ejected, or got the log written into the first file that it had opened.
- `Replica` accepted a `zero_grad()` at the body's end, and trained nothing, and a `scheduler.step()` there, which doubled the schedule's speed.
- `Replica.save_checkpoint` could tear or spoil the checkpoint in a folder that was used again, if a writer was killed or dropped. Such a one may load without an error, and mix two iterations.
- Distrust runs that were resumed with sharded tensors in `state=`, with pipeline stages of plain tensors, or after a layer was unfrozen: the checkpoint lacked part of the state. Checkpoints have a new format, and the old still load.
- A checkpoint that took longer than `patience` to write, or whose writer was killed, was silently left out. Now all ranks wait in `save_checkpoint`, and another replica takes over.
- Under PyTorch, a rank that destroyed its process group after an error and started again in the same process could bring untrained shards into the running job.
- Under PyTorch, after an asynchronous operation failed on one rank (a bad argument, a full GPU, a sparse sum's timeout), later sums could pair up the wrong calls and succeed.
- Under PyTorch, `error.handle.wait()` after a `Timeout` could succeed without writing the result to the tensor.
- A call to the communicator could overtake an asynchronous one of PyTorch's default group, and the two were then summed with each other.
- Under PyTorch, the error of a dropped `Work` was lost. With `average_hook`, DDP's `delay_all_reduce_named_params` used sums that lacked a dead rank.
- Polling a failed `Work` with `is_completed()` and `is_success()` reported success.
- DDP hooks that make calls from a future's callback, such as PowerSGD with several buckets, could give wrong gradients that differed between ranks.
- Under PyTorch, an operation could complete before an earlier one of its group had its result, if that was on a GPU or not contiguous.
- An `irecv` that was posted more than `timeout` ahead lost its message, while the `send` succeeded.
- Under PyTorch, a call after `abort()`, after a destroy or in a forked child hung for good.
- Under PyTorch 2.16, a process's first `Timeout` stopped all its Python threads for 15 s.
- `destroy_process_group()` waited out the timeout for an unmatched `irecv`, and a program that just ended dropped the operations that it had started.
- `dist.broadcast` wrote to the root's tensor, which crashed if that was mapped read-only.
- A coalesced operation could write to its tensors after it had raised.
- `reduce_scatter` of integers by `PREMUL_SUM` gave a float's bits, `reduce` to a rank that doesn't exist did nothing, and complex `reduce` and `reduce_scatter` raised.
- Under PyTorch, a `timeout` of exactly 30 minutes and `barrier(timeout=)` were ignored.
- About a thousand CUDA operations in flight ran the process out of file descriptors. (The fix is written, but not yet run on a GPU.)
- An asynchronous operation could sum the wrong tensor, if the script then reassigned `tensor.data` or refilled the list that it had passed. (The fix is written, but not yet run on a GPU.)
- Capturing a CUDA graph while an operation was under way made both fail. (The fix is written, but not yet run on a GPU.)
- An operation behind a stuck CUDA kernel never timed out. (The fix is written, but not yet run on a GPU.)
- A CPU tensor could not be resized after it had been in a collective.
- A replacement's teacher or reference model was uninitialised under tensor parallelism. Distrust such runs if a rank was restarted.
- If only the first replica read pretrained weights, and was slow or restarted before iteration 0, the job trained from another's. It now waits for that replica, and raises `Timeout` if that stays out.
- One kill hung a job that had a second `Replica`, a `wait_for_all` between epochs, or a schedule of `torch.distributed.pipelining`.
- `Replica.load_checkpoint` between two loops did nothing on a rank that had been restarted.
- With NCCL inside each replica, on Python 3.12 or later, a start could hang.
- `torch.distributed.checkpoint.async_save` on a group of Driftsum's shared one order with the training's calls, and met the wrong ones.
- `trunc_normal_`, a barrier before the loop, or a learning rate from NumPy made every replacement fail. A `fake` group started Gloo unasked.
- With another library inside each replica, an abort at a check of the loss could hang the job.
- An iteration could commit without a sum, if all ranks caught an `OutOfMemory` or an `InvalidArgument` from that call.
- A loop that caught a `Timeout` from leaving a block could apply a gradient that it had cleared since, or make one iteration too many.
- If `load` kept what it got, tied arrays and views came apart, and Fortran order, masks and `Counter`s were lost. Replicas then differed.
- Security: a lying peer could make `load` get an array of pointers of its choice.
- Security: below a folder that others can write to, such as `/tmp`, `init` could run another user's file as the agent.
- Security: a job on one machine had no secret if `DRIFTSUM_TOKEN` was empty or not UTF-8.
- Security: the recipe for Ray showed the token in `ps`. Change any token that was used so.
- Complex, datetime, bool, byte-swapped and structured arrays were not compared by type, and `all_to_all` could cut their items in half.
- In a forked child, `committed`, `step` and `agent_pid` were 0, and `layout` was empty.
- In C, a call from an `atexit` handler or a static destructor could abort the process.
- A program that caught Ctrl-C could lose a borrowed result, or find its block still open.
- A result that was waited for, or was being copied, after `close()` or `abort()` could hold another call's bytes.
- An asynchronous call that timed out unnoticed never got its sum, though later calls succeeded.
- A forked child's write to an array from `comm.empty` changed its parent's contribution.
- Entering an iteration could take several times `timeout`.
- The documents named a memory allowance that didn't exist, and suggested restarts by `torchrun` itself, which fail.
- A firewall that rejected connections for a moment could end the job in `StateLost`, hang it at a later restart, or stop all commits. Errors that follow a host's death now take up to `patience` longer.
- A replacement that was refused, since its host had come back, could still evict that host and lose the state.
- Hosts that finished first stopped the groups that were still working. Views now list the ranks that closed, which raises the wire's version.
- Agents without ranks gave up their votes after `timeout`, or during a pause of the host that had the state, and the job hung. After a power cut they may now stay for a minute.
- A job that had lost half of its hosts could keep its own relaunch from ever starting.
- A step waited for `timeout` on ranks that had closed, if their agents were killed within 0.1 s.
- A frozen rank with a posted receive was never dropped, and hung replicas were dropped one `patience` at a time.
- A rank that was out of touch as the job ended waited for the whole `timeout`, and a restarted rank could get its predecessor's `TooManyMissing`.
- A job stalled if all neighbours of one host paused. Healthy hosts were evicted after short cuts under `max_slowdown`, on a stale accusation, or over lanes that one end had forgotten.
- In a job with very many groups or tags (over 16 MiB of them in all), the first crash stopped every host for good.
- `driftsum run --restart` trained again from iteration 0, over its checkpoints, if all ranks failed after closing or the temporary directory was not writable.
- `driftsum run --restart` could exit with 0 though a rank had been killed in the final save, or the job had died half way after one rank's clean exit.
- `sys.exit(1)` counted as leaving on purpose, and so could end a job that `--restart` should have saved.
- Two launches of `driftsum run` with one hostfile and one token could be summed with each other, or the second could join the first and do nothing. Hosts of one job that run different commands now need `DRIFTSUM_JOB`.
- After torchrun was launched again, `driftsum.init()` could sum a new worker with an orphan of the old launch.
- Under MPICH's `mpirun`, and other launchers that were not recognised, each process summed only its own array.
- Security: another user of the machine could make a transactional job under `driftsum run` overwrite any file of its owner.
- After one `TooManyMissing`, `driftsum run --restart` restarted no rank any more.
- `driftsum run` ended under `nohup`, killed all its ranks if one restart could not be started, cut short the last save under `timeout`, and left ranks of a wrapper script running if it was killed.
- `driftsum run --restart` could keep restarting a rank for over 100 minutes after its job had failed or finished on the other hosts.
- `driftsum run --restart` kept restarting ranks that got `StateLost` from a call before their loop.
- Hosts that were given different `-n` got a `Timeout` that named the wrong cause.
- `deploy/slurm.sbatch` kept its token nowhere, so `driftsum status` could not ask its job.
- The status and the log could name a healthy NIC, if most of its neighbours were slow on the same rail.
- After a fault that lost a connection's first data, a host could stay cut off for a minute.
- A link with the wrong MTU, which loses only large packets, stalled the job for good. It now counts as dead.
- A start that had failed, as when two processes claimed a rank, kept failing with that error while ranks were restarted out of step.
- A host could not rejoin with a new agent while the NIC that the seeds name was dead.
- One dead path between two hosts could keep a job from starting.
- After a restart under `Replica`, ranks that were seeded alike drew different random numbers. With tensor parallelism and dropout, their replicated weights then differed, in silence.
- The first fault under `Replica` killed every survivor if the body used a `GradScaler`, or had just grown a cached table.
- On a GPU, `Replica` gave wrong averages in silence if gradients were made on several streams, as under FSDP2 with an unsharded layer or CPU offload. (The fix is written, but not yet run on a GPU.)
- `Replica` could send a bucket twice, and so average wrongly, if parameters lay on two devices.
- After a heal, state that had been on a GPU was on the CPU, and a CUDA graph of the optimizer's step used freed tensors. (The fix is written, but not yet run on a GPU.)
- Under `Replica`, no rank could come back if the script drew random DTensors on a GPU. (The fix is written, but not yet run on a GPU.)
- Under `Replica` with `max_missing`, `SyncBatchNorm` ended the job at its first fault. (The fix is written, but not yet run on a GPU.)
- Under `Replica`, a body that replayed a CUDA graph of backward trained nothing, in silence. (The fix is written, but not yet run on a GPU.)
- `Replica` trained wrongly under sequence parallelism, and with `channels_last` and a fused optimizer.
- A heal rounded the optimizer's state to the weights' type, and lacked unsaved buffers and `eval()` modes.
- `Replica` accepted a step in the body, replicas with different settings, and parameters that it never averaged.
- Under `Replica`, a replacement read its data again from the start.
- Under `Replica`, a `SUM` of the loss, a collective in `on_commit` or a check of the loss ended the job at its first fault.
- Inside an iteration, the backend's `Incomplete` gave a wrong `step`.
- With a late rank on another host, an agent could take up to twice the size of the calls in flight beyond what it had checked for, and be killed. It now reserves that, or raises `OutOfMemory`.
- An agent with one worker could hang for good after two idle minutes.
- A proxy that lost bytes after acknowledging them stalled the job for good.
- The agent panicked when it ran out of addresses, as under `ulimit -v`.
- An agent grew after each idle spell while a rank kept a borrowed result.
- The 16,384th group or tag ejected its rank, however few were still in use.
- The 7,001st shared array ejected its rank.
- Without `DRIFTSUM_NICS` only one NIC was used, so traffic could not avoid it when it was slow.
- With RDMA on a slow link, an agent held 1 MiB for each small frame that waited.
- A sharded replica's `save_checkpoint` wrote nothing after `break`, an exception or `NoQuorum`.
- TorchTitan with replicas left a periodic checkpoint out if its writer was killed.
- Replayed datagrams of a dead host's launcher could keep a spare from taking its place.
- One rank of a transactional job that exited with 0 early sent the spares away, and turned `--restart-job` off. Spares now stay until the last host has gone.
- With `--restart-job`, a spare could have a finished job trained again, if all ranks had failed after closing and their replacements were slow to start.
- So could a spare that had taken the place of such ranks.
- Once a rank had finished early, no other rank of its host was restarted, though the job trained on.
- A network split could lose the state, since spares on one side took the places of hosts that were training on the other. Such a spare now gives its place back.
  If most working hosts fall silent at once, `--restart-job` now always waits for the ranks' `timeout`. The wire's version has risen.
- Under a copy of bash with another name and a trap for `EXIT`, a rank in another process group missed its launcher's signal.
- After a lane had stalled behind a proxy, its next stall cost 10 s and not 5, and so on.
- Where memory was tight, an all-gather beside sums that waited for a late rank could kill the agent. It now raises `OutOfMemory`.
- A `DRIFTSUM_LOG_FILE` that could not be opened was ignored in silence, and a wrong `DRIFTSUM_LOG`, such as `warning`, could silence all warnings.
- Under `Replica`, a script that caught a `Timeout` and called `zero_grad()` could lose an update in silence.
- Under PyTorch, calls that only copy did not compare their tensors' types, so bfloat16 could be read as float16.
- If `load` kept what it got, a subclass with arithmetic of its own was replaced by its base class in silence.
- A replacement trained in silence with its own build of a sharded teacher whose weights only another rank had read. It now gets `ConfigError`.
- A coalesced `all_gather` or `reduce_scatter` that failed half done had written some of its outputs.
- The error of a dropped `Work` was lost if no later wait in its group followed.
- A collective from a future's callback could be summed with a later one of the same group. See the README's known issues for what remains.
- Under `Replica`, a heal or a checkpoint lacked an unsaved buffer that its module replaces, such as a running mean, or the count beside it. A module's first buffer outlasted the aborted body that had registered it.
- Under PyTorch, if an asynchronous operation timed out without being made, and the script went on, later sums could pair up the wrong calls and succeed.
- A firewall that rejected by ICMP, as iptables and nftables do by default, was taken for the agent's death. That could give `StateLost`, or `TooManyMissing` with `replacements` off.
- With `replacements` off, one refused connection made a live rank count as gone. It now takes two, half a second apart.
- A job ended if half of its hosts were paused for over a minute while the ranks of the rest crashed, though those were restarted.
- Under `Replica`, a replacement could draw another rank's random numbers if the script had seeded them apart in the middle of the run. The fix costs two small steps in every iteration.
- `load_checkpoint` between two loops kept the later value of a buffer that isn't persistent.
- If the writer's disk hangs, the other ranks leave `save_checkpoint` after `timeout`.
- A replacement can join a later `Replica` of an unrelated model, if the script has finished with the earlier one.
- When all ranks left `Replica.iterations` with `break`, one that was late for that iteration could wait until `timeout`.
- In a loop of `driftsum run --hostfile` with one command and other variables or directories, a launch that followed a failure on one host was summed with the last launch's other hosts.
- Under `--restart`, a rank that died between two jobs of one program was not restarted into the second.
- A rank that a script had started under `timeout` or `setsid` went on after `driftsum run` was stopped or killed.
- Under `--restart`, `driftsum run` could exit with 0 if a rank failed after closing and its replacement caught `StateLost`.
- Under `driftsum run --restart`, `finally: comm.close()` after an error, or a Rust `main` that returned one, ended the job and lost its state.
- In C and Rust, freeing an iteration whose commit had timed out lost the rank's state, even if the iteration had not committed.
- An `update` that ran late, after a `Timeout`, could draw other random numbers than its peers, or swap a cleared buffer into the state.
- Under `Replica`, an attempt that was aborted after leaving it had timed out kept its changes to buffers and random generators.
- After a heal, a subclass of `Counter`, `OrderedDict` or `matrix` in the state had become a plain `dict` or array, with no error.
- Rarely, the last message between a rank and its agent was lost, so that a rank which had closed could count as crashed.
- Under PyTorch, a collective from a future's callback could be summed with another rank's later one, if it was in another group than the future's, or the callback was slow.
- Under `Replica`, a change to `state` or to a weight that the first body didn't make was made twice if its attempt was aborted.
- Under `Replica`, a heal left out the modes and unsaved buffers of a module in `state`, such as a teacher.
- A `scheduler.step()` between loops or in `on_commit` came on top of `Replica`'s own, in silence. It is now refused.
- After a fault, `Batches` could give a batch that the body had changed, another shuffle, or other random transforms.
- If the first replica saves alone and then all ranks save, the others now wait for that second checkpoint, and take it over if the writer is lost. A replica that names another folder than the writer's warns, since nothing is written there.
- A second launch from the same shell, with other variables, could be summed with the first if that one's launcher had been killed on a host, or was a plain job's spare.
- After a heal, an `IntEnum` or another subclass of a number or a string in the state had become the plain value, with no error.
- Under `Replica`, an abort didn't put back the modes and unsaved buffers of a module in `state`.
- A second `Batches` of a loader with its own `generator` shuffled otherwise in a replacement than in the rank before it.
- Under `Replica`, replacing a layer and its parameters in the optimizer between loops gave a bare `KeyError`. It now raises `ConfigError`.
- A checkpoint left out a buffer that isn't persistent if the script had changed it before training and set it back later, so going back gave another value.
- `Replica` accepts a model with an expanded buffer, which ended the run at its start.
- After a caught `Timeout` from leaving a block, a late `update` could read a file, an environment variable, a `StringIO`, a `ContextVar`, an iterator, a sparse tensor or a `requires_grad` that the loop had changed, and be wrong with no error.
- A late `update` that the loop's test of `comm.committed` applied ran outside a `torch.no_grad`, `inference_mode` or `autocast` that was around its block.
- A loop that counts by its own state now gets a late `update` before it tests its count. It could lose a batch, or make one iteration too many. That extra wait raises none of the library's errors, and doesn't follow Ctrl-C.
- With `torch.autocast` around a block, a late `update` could use other weights than one on time. Cached casts are now dropped before and after every `update`, so **the numbers of a script that used stale ones change**.
- Leaving a block raised `TypeError` in place of `Timeout` if `update` could reach a Cython function, such as `rng.normal`. A late `update` could also spawn other seeds than one on time.
- After a `Timeout` from leaving a block, a checkpoint that is written after every block could get a `comm.committed` one ahead of its state. Most loops now get their late `update` before that checkpoint.
- A list's iterator whose last item the loop has taken no longer stops a late `update` that doesn't use it.
- Peers now hear of a `close()` during an exception that C code then absorbs, as `hasattr` does, without waiting for the exit.
- After a `Timeout` from leaving a block, a `while` that counted by its own state could make one iteration too many.
- Under `Replica.iterations`, an uncaught `comm.all_reduce` in the body ended every survivor at the first fault. Where the source shows that in the first body, it is now refused at the start.
- While half of the hosts were paused and also started elsewhere, a rank that `driftsum run` restarted was taken for a relaunch, and the job ended.
- `close()` returned before the agent had read of it. If a launcher then killed the agent, the other hosts took the departure for a crash.
- A rank that closed on its way out of an error could end the job and lose its state: with a slow `finally` or exit handler, under a launcher other than `driftsum run`, and in C.
- `Replica` accepted `zip(replica.iterations(n), data)` and an iterator in a `functools.partial`, which skip or repeat data after a fault. It also accepted an `update` that trains a parameter outside the model, or steps a second optimizer that isn't in `state`. All now raise `ConfigError`.
- `Replica` accepted an `update` that trains a parameter outside the model in only some iterations, and a loader that is zipped with a loop of one iteration. Both now raise `ConfigError`.
- `model.to(...)` raised "Couldn't swap" for a sharded model that had a `Replica`.
- In a job without heals, `Replica` refused a moving average of the model outside `state` if the script called that without `no_grad`.
- In a job without heals, `Replica` accepted an optimizer that trains an embedding outside the model, if that and one of the model's had a row of padding.
- A `Replica` with an `update` of the script's own could stall for minutes if PyTorch was installed outside `site-packages`.
- A `Replica` with an `update` of the script's own could crash a process in which another thread trains a model. It now leaves alone the gradients that `update` doesn't lead to.
- Under `Replica`, an `optimizer.step()` after a loop applied the last gradients again. It now raises `ConfigError`, unless the script has given it new gradients.
- Under `Replica`, an expanded buffer that differed between replicas, or had to be put back after an abort, ended the run with a `RuntimeError`.
- Under `Replica`, a tensor that autograd had computed ended the run if `state` held it inside an object such as a `SimpleNamespace`.
- A NumPy `chararray` in the state reached a newcomer as a plain array, which compares strings otherwise.
- Going back to a checkpoint from before the first loop kept a later value of a buffer that isn't persistent.
- The checkpoint of a script's second `Replica` left out a buffer that isn't persistent and had changed in place under the first, so a new job resumed with the built value.
- A buffer that isn't persistent and had been set to None got its built value back from a checkpoint, and kept it in a replacement.
- After all ranks had left a `Replica`'s loop by `break`, a collective raised `Aborted`.
- A rank that was dropped around that collective could stall the job, and a replacement could pass the next loop, or add to the wrong sum.
- A donor that healed at that collective could fail in an FSDP2 pass, or gather another layer than the rest of its replica.
- With Gloo inside, one rank that ran a gathered FSDP2 model alone after a `break` could stall.
- After an exception from `on_commit` had ended a loop, a replacement in a later loop trained with the first one's body, with no error.
- A quantized tensor in an exception that had ended `Replica.run` made the next donor fail.
- If replicas left a loop by `break` in different iterations, and one was replaced in between, a later replacement could train with that loop's body, with no error.
- If an exception led the job from `Replica.run` to a loop in its handler, under a condition or in another function, a replacement trained with the first loop's body, or ended too soon. It now raises a copy of that exception.
- After `break` or an exception had ended one of `Replica`'s loops, a rank that was replaced or dropped in a later loop came back in the first, and trained with its body, with no error.
- Under `Replica`, a new layer that was given to an optimizer in `state` trained apart in each replica, with no error. It now raises `ConfigError`.
- With TorchTitan's replicas, one that woke from a pause could delete the checkpoint that another was writing, and end that replica.
- With TorchTitan's replicas, a job that had resumed from an earlier step kept the earlier run's last checkpoint if its first replica was lost at the end.
- A second launch of one command that ran on spares, and was then started again, could become part of the first and be summed with it.
- A `save_checkpoint` that only some replicas call, as under `if local_rank == 0`, no longer stops the job or costs a replica. In a body, or on part of a replica, it raises `ConfigError` after half of `timeout`.
- A save by all that follows a lone one from the same line is waited for, and taken over if its writer is lost.
- A checkpoint's writer that began alone and then hangs is dropped before the others time out.
- A collective from a future's callback is no longer refused after `rejoin()` or a replacement merely because another function's callback is pending.
- After a `Timeout` from leaving a block, a lazy layer that had never run no longer makes the late `update` fail.
- An `update` that could reach a `DTensor` which is a view into a larger buffer, as FSDP2's gradients are, could raise "invalid python storage".
- A rank that had called in time could be dropped if its host was paused for under a second just then, and `patience` was short. No sum was wrong.
- A Python rank that closes in an exception's handler, and runs to its end, may wait for its peers in an exit handler. On a Python after 3.13, `close()` doesn't read the program's bytecode.
- If the first replica was lost in the body of iteration 0, `Replica` went on with its weights but with another replica's buffers, such as the statistics of batch norms.
- A buffer that isn't persistent and had been removed with `del` came back from a checkpoint, and stayed in a replacement.
- A `save_checkpoint` no longer hangs after a lone one that was given up, or when a loss meets a partial save by a sharded replica. A rank that comes a little late with an asynchronous collective under way is not refused.
- Hundreds of saves by only some replicas no longer slow a job down. For that, `Replica` makes one more small call in every 16th iteration.
- With replicas of one rank, a save in a body is no longer refused because a rank with an asynchronous collective under way is very late.
- With TorchTitan, a replica that was paused in a save until its folder was purged now warns and goes on.
- With Gloo inside each replica, a rank that had finished could die of SIGABRT as it exited. Its results were right.
- A replacement trained with the body of a loop that the job had left by an exception. It now passes that loop, if the script always goes on from there to the job's next.
- Under torchft, a wait that began after its operation had failed raised `Closed`, and not the cause.
- Under `Replica`, an unsaved buffer that an aborted body had deleted came back as a persistent one, and a heal then raised `Mismatch`.
- A rank that makes no calls no longer keeps the memory of its last results and inputs. Each communicator has a thread for that.
- With PyTorch 2.11, a timeout writes the flight recorder's file.
- With Gloo inside each replica, a script that caught an error of Gloo's from `Replica` could die of SIGABRT as it exited.
- A C program whose `main` ends with `pthread_exit` is not kept alive by the thread that frees memory.
- `Replica` raised `AttributeError` for a `ChainedScheduler`.
- `Batches` gave a replacement other batches if an evaluation drew from the sampler's generator in the middle of an epoch.
- `Replica` refuses a new layer that `update` steps with a new optimizer, if there are several replicas. It trained apart in each replica.
