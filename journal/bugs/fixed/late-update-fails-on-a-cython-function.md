# Leaving a block raised `TypeError` in place of `Timeout`, if `update` could reach a Cython function

Status: fixed

**How it showed.** An independent check had `update` call `draw`, where `draw = rng.normal`. After `from numpy.random import randn` it is the same. The first timeout ended the rank, although its loop caught `Timeout`.

**Cause.** The search for the inputs of `update` took every class's `__module__` for a string. That of Cython's metaclass is a descriptor.

**Fix.** It makes a string of it. Over fifty other kinds of object from Python, NumPy and PyTorch were then put within reach of an `update`, and none gave an error or a false alarm.

**Test.** `test_an_update_may_reach_a_function_that_cython_has_compiled` in `tests/test_late_update_inputs.py`.

**Cost.** None.

**Attempts to break it.** An independent check had both the loop and `update` draw through bound methods of a `Generator`, a `RandomState` and a `PCG64`, through a `partial`, and through an unbound method. Each late `update` drew what one on time does. It used the snapshot directly, with no job.
