# A state that could not be carried ended every healthy rank at the first kill

Status: fixed. Found by an independent check of the core's record.

**How it showed.** With a `Fraction` in the state, each rank in turn became the donor and raised `InvalidArgument`, after 20 commits.

**Cause.** Not all numbers were carried, and nothing called `save` before the first heal.

**Fix.** `complex`, `Fraction` and `Decimal` are carried. Each rank packs its state once after its first commit: before that, a replacement's `save` may have nothing to read. If the state goes bad later, the donor sends its refusal in place of it, and the newcomer raises. Trying again later in a healthy run was rejected, since that would end a job which has work at stake.

**Test.** `tests/api/test_what_the_state_may_hold.py`.

**Cost.** One more call of `save` for each process, except under `Replica`, which has its trial heal. A state that goes bad later still can't be healed or saved.
