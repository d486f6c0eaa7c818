# The search for outside parameters ran the `__iter__` of a script's list

Status: fixed

**How it showed.** `update` led to a subclass of `list` with its own `__iter__`, and the script had a teacher outside the model. That method ran eight times in five iterations. So data that shuffles itself would draw random numbers, and data that never ends would stall the rank.
It came from [the walk in each search](the-search-for-strays-races-with-a-thread.md). Before that, only a late `update` or a changed outside parameter led to such a walk.

**Cause.** The walk read lists, tuples and deques with `list(item)`.

**Fix.** It uses the base type's iterator, as it did for dicts and sets.

**Test.** `test_the_search_makes_no_pass_over_the_scripts_data` in `tests/test_replica_outside_the_model.py`.

**Cost.** None.

**Attempts to break it.** An independent check ran the walk over subclasses of `tuple`, `dict`, `set`, `frozenset`, `deque`, `OrderedDict`, `UserList` and `UserDict`, each with its own `__iter__`, `__len__`, `__getitem__` and, where it applies, `items`, `keys` and `values`. None of these was called.
