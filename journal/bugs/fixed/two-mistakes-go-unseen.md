# `Replica` accepted data that was zipped with its loop, and a second optimizer outside `state`

Status: fixed

**How it showed.** An independent check ran `for i, batch in zip(replica.iterations(n), data)` with a list and with a generator, and a body that got its iterator through
`functools.partial`. None was refused, though an abort skips a batch there, and a replacement starts again. And an `update` that stepped a second optimizer, of a parameter
outside the model, left the replicas with different values of it and no error.

**Cause.** The watch for iterators saw only those of a `DataLoader`, and those that the body names. Only the first optimizer's parameters were checked.

**Fix.** After a loop's first body, `gc.get_referrers` finds each `zip` or `map` that is reading the loop. If another of its iterators moves by the end of the second body, that body is refused
before it commits. Counters, a `tqdm` over one, generators that read `replica.iteration`, and parts of `state` that are read after the loop are exempt. The older watch now looks into a `functools.partial`.

With an `update` of the script's own, `Replica` lists the process's other parameters, and the other optimizers of the model's. It refuses a parameter that got a gradient in a body and that
`update` then changes, and an optimizer whose state `update` changes, if a heal is possible. Either is let through if a change to it shows in some `state_dict`. The error comes right after that update, before `on_commit`.

**Test.** `test_a_mistake_that_no_check_sees_is_refused` in `tests/test_replica_unseen.py`, and `tests/test_replica_beside_the_loop.py`, where half of the scripts are right and must not be refused.

**Cost.** Two or more searches of the process's objects for each line that calls `iterations` (0.1 to 0.2 s in all, on a loaded machine), and for an `update` one at the start, one after 0, 1, 2, 4 and so on updates, and then one every 256. A script that zips the loop with a list whose values don't matter,
such as the frames of a spinner, or with a `map` that ignores its counter, needs `check_loader=False`.

**Attempts to break it.** An independent check ran scripts with a wrapper around the optimizer, plain and under FSDP2, a `GradScaler`, an EMA, a compiled update, sparse and complex gradients, a lazy module, an unused `ZeroRedundancyOptimizer`, and `tee`.
None was refused. [Two others broke](the-watch-for-strays-breaks-right-scripts.md), and are fixed.

The first fix missed a parameter that begins to train later, so the search is now repeated. It also missed a file, `map(load, itertools.count())`, and a list beside a loop of one iteration. Those are now refused by their kind, if the `zip` reads the loop with no generator between.
The test is `test_a_parameter_that_trains_later_and_data_that_hides_its_place_are_refused` in `tests/test_replica_outside_the_model.py`. [Hooks](a-parameter-that-seldom-trains-goes-unseen.md) now cover the bodies between two searches. [Some mistakes still pass](some-mistakes-look-like-right-scripts.md).
