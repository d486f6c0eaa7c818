# A newcomer got a plain `dict` for a subclass of `Counter`, with no error

Status: fixed

**How it showed.** By trying to break [the check of subclasses](load-keeps-a-base-class.md). A subclass of `Counter` that overrides nothing arrived as a
`dict`, whose `update` replaces where a `Counter`'s adds. One of `matrix` arrived as an array, whose `*` differs. Overrides went unseen if they were
properties, other callables, operators in place, or methods that only `Counter` or `defaultdict` has.

**Cause.** Only the exact types kept their names, and the check looked only for plain functions with the name of a method of the built-in base.

**Fix.** A subclass arrives as its nearest known base, and the check covers those overrides.

**Test.** `tests/test_subclasses_in_the_state.py`.

**Cost.** More newcomers whose `load` keeps the base class are refused, even if `update` never uses the override.

**Attempts to break it.** An independent check found that [numbers and strings were still left out](enum-arrives-as-a-number.md). The rest was read only.
