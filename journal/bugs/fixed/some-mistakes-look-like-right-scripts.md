# `Replica` accepts four mistakes that it can't tell from right scripts

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). Zipped data is refused when a body is run again, and a step after a loop does nothing. The rest break the contract, and a check may miss them.

**How it showed.** An independent check ran what [the watch for zipped data and outside parameters](two-mistakes-go-unseen.md) and [that for a step between loops](a-step-between-loops-is-accepted.md) leave. [Most of the first and third are now refused](a-parameter-that-seldom-trains-goes-unseen.md). These are not:

1. `update` trains a parameter outside the model in only some iterations, and no hook hears of its gradient. That is so if the body assigns `grad` itself, or if the parameter was made or swapped since the last search, and `update` has not stepped its optimizer since. Each replica then has its own value.
   Nor is one refused that changes over 16 updates after its last gradient, or through `.data` only from its third gradient on. In a job without heals, neither is one that is stepped by hand and keeps its gradient to the loop's end. If any of these trains in every iteration, it is refused, up to 256 iterations late.
2. The loop is zipped with an iterator whose place doesn't show, such as a generator that draws from a random generator of its own. An abort skips a batch, and a replacement starts again.
3. A loop of one iteration is zipped with a generator or an iterator of the script's own, and the script has no name for that. The harm is the same.
4. After a loop the script clips the last gradients, or adds to them, and steps. They are applied twice, as in plain PyTorch.

**Cause.** 1. PyTorch tells nobody of a new tensor, or of an assignment to `grad`, and a search of all objects is too slow for every body. 2 and 3. An endless source of random batches is right, and shows no movement either. 4. A script may write gradients of its own and step, and clipping is such a write.

**Fix.** None for what is left. What was built, or why nothing can be:

1. Four ways to keep parameters in sight were built. Weak references [break `Module.to`](the-watch-for-strays-breaks-right-scripts.md). Reading each `grad` in every body sees an assignment, but [crashes beside a thread](a-parameter-that-seldom-trains-goes-unseen.md). The repeated search and the hooks are kept.
   A global hook does see the first step of a new optimizer. But by then the gradient may have come from `update` itself, as a master weight's does, and that script is right.
2. The same generator is right if it makes up data for a benchmark, and wrong if it samples a dataset. Only its author knows. Nor can the script be made right: Python can't rewind a generator, or send it to a replacement.
3. Refusing every partner by its kind was built. It refused a right script, in which a list is zipped with a generator that runs whole loops. So it is kept for files, loaders and built-in iterators, in a `zip` that reads the loop itself. Any generator moves at its first item, the right one of case 2 as well.
4. One might refuse gradients that are still the same tensors, and a multiple of the spent ones. But take a linear model with a squared loss and one row of data, whose new gradient is always a multiple of the last. In a trial, a right script that copied that into `grad`, and a wrong one that clipped the old, left the same tensor with the same values.
   To clear the gradients after a loop would break a script that reads them. All replicas make the same step, so they stay equal.

**Test.** `test_a_new_parameter_that_is_stepped_once_by_hand_is_refused` for the first, and `test_a_mistake_that_looks_like_a_right_script_is_refused` for the others, in `tests/test_replica_outside_the_model.py`. All are expected to fail.

**Cost.** None.
