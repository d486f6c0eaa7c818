# `Replica` is never silently wrong

**The problem.** An independent check and a newcomer's trial of `f7d8a68` found no fault in the protocol, and over a dozen in `Replica`. It replaces parts of DDP
and of the optimizer's life, so it meets every habit that PyTorch allows. Our tests used one kind of script, and the documents had about 25 rules for the rest.

| with no fault at all | cause |
|---|---|
| Under sequence parallelism a norm's bias ended at 0.0129 and 0.0184 on two ranks, and at 0.0312 in one process | its gradient is still a partial sum, and we averaged it as if it were whole |
| With `channels_last` and a fused optimizer all weights were wrong, by up to 0.46 | our gradients were contiguous, and a fused kernel ignores strides |
| `optimizer.step()` left in the body applied each update twice. Pipeline stages were overwritten with the first stage's weights. Replicas drifted apart with another learning rate, a parameter that was unfrozen or outside the model, or DDP within a replica | nothing checked |

| at the first fault | cause |
|---|---|
| With float32 master weights 392 of 514 weights differed between replicas, and NAdam differed too | `Optimizer.load_state_dict` casts the state |
| A replacement's loss was 0.47 against 0.08, and its gradients went into every replica | `state_dict` lacks rotary tables, and we advised skipping their initialisation |
| A `SUM` of the loss, an evaluation in `on_commit`, or a check that the loss is finite killed every survivor | `Incomplete`; and zeros after an abort |
| `trunc_normal_`, a barrier before the loop, or a NumPy learning rate made every replacement fail | it was alone in those calls; and `weights_only` |
| A replacement read its data again from the start | no support for loaders |

**The choice** is one rule: *what a fault would refuse is refused in a healthy run, and all else works with the replicas that are present.* Three guards back it: a comparison
and a trial heal at the start, digests later, and [a test](../../tests/replica/test_as_one_process.py) whose oracle is one process. Listing that test's cases brought out more faults, which nobody had reported. `SparseAdam` got dense
gradients, complex ones could not be averaged, and a parameter that no replica had used got zeros, so that weight decay moved it.

## Sums across replicas

| option | why not |
|---|---|
| Refuse every `SUM` | logging the loss is the commonest collective there is |
| Scale it by all replicas over those present | right for every mean, but it invents counts. We do it only where we know the divisor: in HSDP's own average, which is a `SUM` in float16 and float64 |
| Allow every `SUM` | a loss that is divided by a summed count of tokens would give gradients that are too large, in silence |
| Allow it after the last `backward()` | some trainers scale the gradients by that count afterwards |
| **Allow it if no gradient changes afterwards** | chosen. It refuses a logged sum that comes before clipping, and says to move it |

Tensors' versions show a change for free, but miss writes through `.data`. So the first such body is also checked by value.

## Collectives in `on_commit`

Running `on_commit` inside an attempt looked simplest, since attempts already leave absent replicas out. But a newcomer may enter that attempt, and has no loss to log. And an abort would
run it twice. So each call is made in the group of the present replicas' ranks. If one is lost meanwhile, the call fails for all with their buffers untouched, and all repeat it in a smaller group. The protocol is unchanged.

Ending `on_commit` on all ranks at the first error would deadlock: a rank whose call succeeded would wait for a mate that had left. Only the replica that lost a rank ends it, and all its calls fail.
That can leave the model in `eval()`, and FSDP2 in mid-forward, so both are put back.

Two jobs (HSDP, and DDP with `max_missing=0`) that spent most of their time in such calls went through 15 kills at random moments, and some pauses, with no wrong value and no hang.

## After an abort

A generator can't catch an error in its loop's body, so `run` takes a function. For the loop, the stand-ins changed. Zeros fail a check by `MIN`, get divided by, and can't be unpickled. A rank's own values
pass all three. Keeping them takes a copy before each call, so only small tensors get that.

## Digests

The ranks that neither give nor take state aren't told of a heal, but all must agree on whether to compare. Every heal needs a new view, so they compare in each view's first two iterations. The second shows state that the heal left behind.
A difference is raised only after the attempt has committed, with no update. Raising inside it would abort it, and the ranks that had not yet heard would report a lost job instead.

A hash on the host would copy a GPU's whole state. The digest instead sums 64-bit words by rows and columns on the tensor's own device, and hashes the sums. Rows have an odd length, or else negating a tensor would cancel.

`driftsum run -n 2 -- python benchmarks/comparing.py`, with fused AdamW and a batch of one row, on 32 Xeon cores at a load of about 60. A real batch makes the share far smaller.

| weights | an iteration | a comparison | one in 200 costs |
|---|---|---|---|
| 0.01 MB | 2.6 ms | 2.9 ms | 0.57% |
| 2.1 MB | 7.1 ms | 5.3 ms | 0.37% |
| 134 MB | 168 ms | 146 ms | 0.43% |

The first default was one in 100. That cost 0.60% to 0.98%, too near the aim of 1%.

## Loaders

| option | why not |
|---|---|
| Carry a loader's `state_dict` in the heal | the donor is in another replica, with another place in other data |
| Run the first body twice, and compare its inputs | general, but every script would see an abort that never happened |
| Replace the builtin `next` for one body | exact, but no library should do that |
| **Look at iterators before and after the first body** | chosen. It sees every `DataLoader`, and iterators that the body's code names. It can miss one that is hidden, so it is only a guard: `Batches` is the cure |

## What is left

- A fault before the first iteration, or a call that needs all ranks after the last loop while a replica is still out, still fails.
- Pipeline stages that look alike are told from replicas only by their mesh dimension's name, or their messages. Different initial weights prove nothing, since unseeded replicas have them too.
- A loss between the two gathers of an `all_gather_object` can give sizes and bytes that don't match. In `on_commit` that ends it with a warning, but between loops it is an error.
- None of this has run on a GPU.

## Dropped errors, with another library inside

`Replica.run` drops an error that follows an abort, and `on_commit` one that follows a fault. An independent check showed what that does if a replica's ranks also talk through Gloo or NCCL.
One rank skips the rest of its body, and its neighbour waits for a call that never comes. Under NCCL, which doesn't block the caller, that call could meet the next iteration's.

| option | verdict |
|---|---|
| Never drop an error there | Safe, but an assertion on a stand-in fires in every replica at once, so one kill would lose the state. |
| Drop it if all of the replica's ranks raised on the same line | Built, and refused by its second reader. It restarts replicas that skipped nothing, and the same line can be another microbatch. |
| **Drop it if they have made the same number of calls** | Chosen. PyTorch counts each group's calls. It costs two small Gloo all-reduces an iteration, and only beside another library. |

Gloo counts messages too, so the middle stage of a pipeline never matches the ends, and such a replica is restarted needlessly. NCCL doesn't count them, so we wait for the GPU first.
