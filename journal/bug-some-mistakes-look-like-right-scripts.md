# `Replica` accepts four mistakes that it can't tell from right scripts

Status: open

**How it showed.** An independent check ran what [the watch for zipped data and outside parameters](bug-two-mistakes-go-unseen.md) and [that for a step between loops](bug-a-step-between-loops-is-accepted.md) leave. None of these is refused:

1. `update` trains a parameter outside the model that has a gradient only in some iterations. Each replica then has its own value. One that trains from some point on is refused, but up to 256 iterations late.
2. The loop is zipped with an iterator whose place doesn't show, such as a generator that draws from a random generator of its own. An abort skips a batch, and a replacement starts again.
3. A loop of one iteration is zipped with a generator, a `DataLoader` or another iterator that isn't built in, and the script has no name for that. The harm is the same.
4. After a loop the script clips the last gradients, or adds to them, and steps. They are applied twice, as in plain PyTorch.

**Cause.** 1. Finding such a parameter takes a search of all objects, so only some bodies are watched. 2 and 3. An endless source of random batches is right, and shows no movement either. 4. A script may write gradients of its own and step, and clipping is such a write.

**Fix.** None. What was built, or why nothing was:

1. The first fix kept a weak reference to every outside parameter, which could have served for all bodies. But [that breaks `Module.to`](bug-the-watch-for-strays-breaks-right-scripts.md), and plain references would keep a deleted model in memory. The repeated search was built instead, and leaves these gaps. A hook on each parameter was not tried.
2. The same generator is right if it makes up data for a benchmark, and wrong if it samples a dataset. Only its author knows.
3. Refusing a partner by its kind, without seeing it move, was built. It refused a right script, in which a list is zipped with a generator that runs whole loops. So it is kept only for files and built-in iterators, in a `zip` that reads the loop itself.
4. The right script and the wrong one make the same calls. To clear the gradients after a loop would break a script that reads them.

**Test.** `test_a_mistake_that_looks_like_a_right_script_is_refused` in `tests/test_replica_outside_the_model.py`, which is expected to fail for each of the four.

**Cost.** None.
