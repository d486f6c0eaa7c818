# The PyTorch backend, and why `Replica` is not DDP

**Superseded in part** by [a backend with no thread for each operation](a-thin-backend.md).

**A `ProcessGroup` in Python.** A C++ backend would have to be built against each version of
PyTorch, and make it a build dependency. Version 2.16 can also subclass `Backend` in Python, which
would bring its hooks and mixed device strings, but we wanted one path that older versions have too.
([Later](frameworks.md#a-backend-under-pytorchs-own-group) we took that way too.)

**Errors.** PyTorch's helper that makes a `Work` from a future drops the future's error, and the
caller would train on an unsummed tensor. So `Work` is our own. Its future fails by raising inside a
`then` callback, which is the form that C++ sees as an error in every version. The tests provoke a
mismatch through a plain call, a future, a functional collective, DDP, and two comm hooks.

**A thread for each operation under way.** A future's callback runs on the thread that completes it,
and hooks such as PowerSGD wait for another collective there. One completion thread would deadlock.
Operations take turns only to *make* their calls, which keeps the order the same on all ranks. That
also takes the copy into shared memory off the thread that runs backward.

**Pinned memory is thrown away after a timeout.** When a wait fails, the client leaves a shared
buffer's pages to the agent and maps a private copy at the same address. CUDA would go on copying
to and from the old pages, and the next sum in that buffer would be silently wrong. The first draft
reused such buffers. The second dropped them after an error, and missed that a call can time out
unseen and then complete. So we ask the client whether the pages are still the same.

**One side stream.** We began with one for copies out and one for copies back. But PyTorch reuses a
freed temporary at once on the stream that allocated it, while the other might still be reading it.
Now the worker thread waits for the caller's stream, so nothing queues behind such a wait, and one
stream is enough. Both faults were found by reading: we have had no GPU. The staging code has run
only on CPU tensors, with stand-ins for CUDA's calls, which says nothing of streams or pinning.

**Stream checks that don't race, and have not run.** The first check of stream order started a kernel
of half a second, and hoped that the call would return sooner. Those in `tests/backend/cuda_checks.py` use a
kernel that spins until the test releases it, and hold up the producer, the copy out and the copy
back in turn. We again got no GPU, so all that is known of them is that the kernel assembles. Reading
PyTorch's futures showed one more fault: callbacks run on the completing thread's GPU, which was
always the first. That fix is untested too, and needs two GPUs. The crashes of
`tests/backend/test_torch_faults.py` have run on CPU tensors only, with PyTorch 2.11 and 2.16.

**`Replica` has its own buckets.** The plan was DDP, the hook and a small wrapper. Reading DDP's
source ended that, before any of it was built:

- it broadcasts when it is constructed, and again when it lays its buckets out anew after the first
  iteration, so a restarted rank would make calls that nobody else makes, with other sizes;
- it sends buckets only from inside backward, so a rank that is behind would have to compute every
  iteration that it missed, and would never catch up.

Fixed buckets on PyTorch's gradient hooks take about 80 lines. `average_hook` remains for DDP
scripts whose survivors only need to go on.

**PyTorch's suite.** Adding our name to its feature lists would miss the tests that are marked for
Gloo alone. We import it as Gloo and then switch the backend, so the two run the very same 90.
Forking its ranks, where it would spawn them, runs all of it in 26 s on three workers.

**A restarted rank must rejoin first.** FSDP2 makes no call when it is constructed. So a rank that
died between iterations, and was restarted by `driftsum run --restart`, would make just the calls
that the others were waiting for, with an untrained shard. We saw that by reading, and the backend
now refuses such a rank's collectives until it has called `rejoin`.

**What the suite missed.** A script of two dozen everyday uses (uneven inputs, ZeRO, tensor and
pipeline parallelism, and so on) found one failure: `torch.compile` around DDP tried to compile our
Python methods, and raised. They are now hidden from it, which costs importing the compiler.

**Wrong guesses.** Reporting CPU and CUDA in `_device_types` seemed harmless, and broke every start:
PyTorch takes a non-empty list to mean that C++ backends are registered. Leaving the list empty
seemed harmless too, but `async_save`, `broadcast_from_rank0` and `monitored_barrier` all read it.
So it is empty only until PyTorch has made the group. We also ignored a
`new_group`'s own timeout until the suite waited 60 s for one of 1 s.

## PyTorch's own tests, and its tools

`tests/backend/test_torch_upstream.py` runs the distributed suite that ships in PyTorch's wheel, with
Driftsum in Gloo's place. On 2.16 Gloo passes 90 tests on the CPU, and the other 195 skip. Driftsum
passes 89 of those 90. The suite checks profiler events only for backends that it knows, so those
assertions don't run for us.

| tests that differ | why |
|---|---|
| `monitored_barrier_gloo` | it wants the other ranks to blame rank 0, which leads Gloo's barrier. Ours has no leader, and every rank names the absent one |

Set `UPSTREAM_BACKEND=gloo` to run it on Gloo.

In `torch.profiler` each operation is a span such as `driftsum:all_reduce`, from its call to its completion. With `record_shapes=True` it has its inputs' shapes,
and holds an event `driftsum_arguments` with the group's name, description and ranks, and the numbers of elements, under the keys that NCCL uses.

The flight recorder keeps each call with its sizes, group, stack and state, and writes its file (`TORCH_FR_DUMP_TEMP_FILE`) when an operation times out.
To read it at another time, pass `backend="driftsum"` to `torch._C._distributed_c10d._dump_fr_trace`. The sums of `Replica` and `average_hook` bypass
`torch.distributed`, so only the profiler has them. `TORCH_DISTRIBUTED_DEBUG=DETAIL` and `TORCH_DIST_NAN_CHECK=1` work too.
With PyTorch 2.11, Driftsum [writes the file itself](../bugs/fixed/no-flight-recorder-on-the-oldest-pytorch.md). Read that with the `torchfrtrace` of 2.16.

A result for separate or strided CPU tensors, as of `all_gather` into a list or a coalesced `all_reduce`, is [borrowed](../../docs/reference/api.md#borrowed-results) and copied
straight to them. So it takes one copy, like any other.
