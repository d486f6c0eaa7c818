# A callback's call that was refused on one rank was summed with that rank's later call

**Superseded in part:** later operations [no longer wait for callbacks](../../design/a-thin-backend.md#wrong-guesses-and-what-failed).

Status: fixed

**How it showed.** A future's callback made an all-reduce of 1, and the main thread one of 100. On one rank the callback came first. On the
other it came second and was [refused](callbacks-mix-buckets.md), but by then both ranks had been given 101.

**Cause.** The main thread's call had already taken the step in which the other rank put its callback's.

**Fix.** Once the program's own code has asked for a future, the group's later operations make their calls only after that future's callbacks
have run, or have had 5 s. Holding back for longer, or in other groups, would hang programs that are right.

So a call's signature now has its *origin*: which callback made it, and whether an earlier callback had yet to finish (`_origins.py`). If any rank says
the latter, all must name the same callback, or the step is skipped. Otherwise they may differ, so one rank alone may make a call from a callback, or have one that logs.
The callback of a future that is done runs at once, on the caller's thread, and is seen only because we wrap `then` and `add_done_callback`.
After such a `Mismatch` the later calls are out of step too, so they wait for a callback's operation to succeed.

Two calls can conflict though each agrees with a third. Hosts therefore pass on the join of all origins that they have seen, and none completes a step that another skips.

This orders a callback among the calls of the thread that attached it. Backward's threads count as the main one. A program's own threads must still not share a group,
and a callback that calls the communicator itself is such a thread.

**Test.** In `tests/backend/test_torch_callbacks.py`: `test_a_callback_that_is_late_on_one_rank_is_never_summed_with_a_later_call`,
`test_a_callback_that_ran_at_once_is_never_summed_with_what_overtook_it_elsewhere` and `test_all_ranks_skip_a_step_though_one_agrees_with_both_of_the_others`.
The other tests there are of programs that must not be refused.

**Cost.** The wire's version rises, and a frame whose call has an origin has up to 13 bytes more. `RawCall` has a new field.
A hook of the program's own has one bucket under way at a time, and a callback that waits for a later operation of its group delays that by 5 s.
A callback's operation doesn't overlap with the next of its group, and if it times out, that one stops the group.

One kind of program is refused though it would work under Gloo: its ranks make one collective from different callbacks, or some from none, while one of them has an
earlier callback pending. Until that callback has run, no rank can tell it from the program above.

**Attempts to break it.** An independent check ran DDP with several buckets and one rank late at random, under the hooks for fp16, PowerSGD, both together, and one of its own: alone, under `Join`, and beside a second model.
It attached a callback in a compiled function. And it ran 250 iterations of a hook whose callback calls in a second group, at once on some ranks and on a worker on others, while a host outside those groups was killed.
None was refused, and the ranks ended alike. RPC and TorchScript were not tried. A program was refused if [its ranks had attached a function unequally often](callback-counts-drift-apart.md).
