# A newcomer got a plain number or string for an enum or another subclass, with no error

Status: fixed

**How it showed.** After a heal, `phase is Phase.TRAINING` was false on the newcomer and true on its peers. A subclass of `int` with its own `+` became an `int`.

**Cause.** [The check of subclasses](load-keeps-a-base-class.md) covered only arrays and containers.

**Fix.** It covers numbers, strings and bytes too. To refuse every enum would end scripts that rightly compare by `==`. So a member is looked up by name among the
enums that the newcomer has already defined, which imports nothing and makes no object.

**Test.** Those on numbers and enums in `tests/test_subclasses_in_the_state.py`.

**Cost.** The state's description has one more kind of item. A newcomer whose `load` keeps the plain value is refused, even if `update` never uses the override.
That includes a combination of flags, and an enum that it has defined twice or not yet.

**Attempts to break it.** An independent check packed and unpacked aliases, members as keys, and several of Python's own enums, without a job. No value was wrong.
It found that `torch.__version__`, a string with its own comparisons, was now refused. That arrives as itself since: `test_a_state_may_note_the_version_of_pytorch`.
