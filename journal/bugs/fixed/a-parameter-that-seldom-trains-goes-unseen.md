# `Replica` missed an outside parameter that seldom trains, and a loader beside a loop of one iteration

Status: fixed

**How it showed.** These were parts of [four mistakes that `Replica` accepted](some-mistakes-look-like-right-scripts.md). An `update` stepped a parameter outside the model that had a gradient only in iteration 3, so each replica got its own value, with no error.
And a loop of one iteration was zipped with a `DataLoader`, or with a progress bar over data, so an abort skipped a batch.

**Cause.** Only a body that follows a search of all objects was watched. And a loop of one iteration has no second body in which to see its partner move.

**Fix.** Each search leaves a hook on every outside parameter, frozen or not, and so does each update on the parameters of the optimizers that it has stepped. A parameter whose hook runs in a body is watched in the next 16 updates, and judged as before.
There is one exception, for a moving average that gets gradients which nothing reads. In a job without heals, a parameter that `update` changes without an optimizer is refused only once its gradient has been cleared, or after a search.

The parameter doesn't show the hook, unless FSDP2 shards it or it has others. After `swap_tensors`, PyTorch keeps a table of hooks that shows, but no longer calls it, so hooks that the script added later would never run.

A first version had no hooks, and read each outside parameter's `grad` before and after every body. That crashed a script in which another thread trains a model, in four runs of four, and was dropped. [The search itself has that race](the-search-for-strays-races-with-a-thread.md).

A `DataLoader`, `Batches`, and `enumerate` or a progress bar over data now count as data by their kind, as a list does.

**Test.** `test_a_parameter_that_trains_in_one_iteration_is_refused`, `test_a_loader_beside_a_loop_of_one_iteration_is_refused` and `test_the_watch_between_searches_leaves_right_scripts_alone` in `tests/test_replica_outside_the_model.py`.

**Cost.** Only with an `update` of the script's own: one Python call in backward for each outside parameter that gets a gradient, and one in each optimizer's step. Such a parameter stays in memory for 16 updates, or until the loop ends.
If a heal is possible, a moving average outside `state` is now refused even if it gets gradients seldom. A replacement would lack it.

**Attempts to break it.** An independent check ran 27 scripts with a copy of the model, with and without heals, and with the code before and after the fix. The copy was an EMA, an `AveragedModel` or a target network.
It got gradients never, seldom or always, and the body, `update` or nothing cleared those. [Four right ones were newly refused, and three had been before](a-moving-average-is-taken-for-a-stray.md).
These all ran: a probe that the body or `on_commit` steps, two optimizers for one `nn.ModuleList`, a wrapper around the optimizer, a compiled step, body and backward, `deepcopy` and `pickle` of a hooked module, a hook that the script adds later, lazy, meta and inference modules, and a frozen sharded teacher that is converted and thawed.

Of 17 kinds of partner in a `zip`, beside loops of one and of four iterations, only a progress bar over a list was newly refused. It was already refused beside the longer loop.

On PyTorch 2.11, the scripts without heals ran too, and so did the conversions with a heal and a checkpoint. The first run of all tests of `tests/test_replica_outside_the_model.py` there was [cut short](pytorch-outside-site-packages-is-searched-whole.md), and a later one passed.
