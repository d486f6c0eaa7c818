# The search for outside parameters can crash a process in which another thread trains

Status: open

**How it showed.** One thread trained a model of 50 layers without pause, while the main thread made 15 `Replica`s with an `update` of its own, and ran each for 5 iterations. The process died of SIGSEGV.

**Cause.** [The search](bug-two-mistakes-go-unseen.md) reads the `grad` of every parameter of the process, before and after 10 of the first 256 bodies, and of one in 256 from then on. PyTorch has no lock around `grad`, and writes it without the GIL.

**Fix.** None. [Hooks](bug-a-parameter-that-seldom-trains-goes-unseen.md) need no such reading, but don't hear of a gradient that the body assigns itself. To rely on them alone would turn a refusal into silently wrong training.
To read only what `update` can reach would take a walk through all of that at each search, which may include a whole dataset. Neither was built.

**Test.** `test_the_gradients_of_another_threads_model_are_left_alone` in `tests/test_replica_outside_the_model.py`, which is expected to fail. It looks for the reading, since the crash is a matter of chance.

**Cost.** None.
