# Hooks that make calls from a future's callback summed one bucket with another

Status: fixed

**How it showed.** With PyTorch's PowerSGD hook, three buckets and one slower rank, every compressed pass returned with different gradients
on the two ranks.

**Cause.** NCCL runs a future's callbacks at once, so their calls come in the program's order. Ours run on worker threads, and raced with
the main thread for the next step.

**Fix.** Each call has the place that it would have under NCCL. A callback's call that comes after a later one of its group is refused, and
stops that group. PyTorch's PowerSGD, quantization and ZeRO hooks get futures that are done already, so their callbacks run at once, and
they work with any number of buckets. Any other hook gets the same by calling `wait()` before `get_future()`.

**Test.** In `tests/backend/test_torch_order.py`: `test_powersgd_gives_all_ranks_the_same_gradients` and
`test_a_callback_may_make_a_call_unless_later_ones_were_started`.

**Cost.** Those three hooks don't overlap their sums with backward. For other hooks the refusal comes only when the race is lost.

**Attempts to break it.** An independent check ran the per-tensor quantization hook and ZeRO's interleaved hook with three buckets and one slower rank, and both ranks had the same weights
(`test_pytorchs_hooks_that_call_again_give_all_ranks_the_same_weights`). It broke the refusal, which [came after the harm](late-callback-meets-a-later-call.md).
