# The search for outside parameters can crash a process in which another thread trains

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). Nothing searches the heap.

**How it showed.** One thread trained a model of 50 layers without pause, while the main thread made 15 `Replica`s with an `update` of its own, and ran each for 5 iterations. The process died of SIGSEGV.

**Cause.** [The search](two-mistakes-go-unseen.md) read the `grad` of every parameter of the process, before and after 10 of the first 256 bodies, and of one in 256 from then on. PyTorch has no lock around `grad`, and writes it without the GIL. In both crashes that were traced, the other thread was in `zero_grad`.

**Fix.** In part. A search now first walks through what `update` leads to, without reading any tensor, and reads only the gradients of the parameters that it meets. No other parameter was ever refused.
The script above crashed in two runs of three before, and in none of nine since. On PyTorch 2.11 it did not crash either. At first it didn't finish there, for [another reason](pytorch-outside-site-packages-is-searched-whole.md).

It is still open in two cases. One is an `update` that leads to the other thread's model, since it might be what trains that. The other is a walk that fails, or is given up after 200,000 references: the search then reads all gradients, so as to miss no mistake.
[Hooks](a-parameter-that-seldom-trains-goes-unseen.md) need no such reading, but don't hear of a gradient that the body assigns itself. To rely on them alone would turn a refusal into silently wrong training.

**Test.** `test_the_gradients_of_another_threads_model_are_left_alone` in `tests/test_replica_outside_the_model.py`, which looks for the reading, since the crash is a matter of chance, and `test_an_assigned_gradient_is_found_however_much_an_update_leads_to`.
`test_the_gradients_of_a_model_that_update_only_leads_to_are_left_alone` is expected to fail.

**Cost.** The walk, in each search that finds a parameter outside the model: about 0.1 s for a model of 1,000 modules with Adam.

**Attempts to break it.** An independent check let `update` lead to 17 kinds of object, among them a proxy that raises, a dead weak proxy, a mock, a generator, a loader's iterator, a lazy layer and large datasets. No script was refused or raised.
[A list's own `__iter__` was run](the-search-for-strays-iterates-over-data.md), and so was a metaclass's `__eq__`. On a loaded machine a search took about 0.1 s of processor time more with a list of 10 million numbers, 0.9 s more with a dict of 3 million, and 1.2 s more with 100,000 samples that each had a tensor.
