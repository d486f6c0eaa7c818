# A master weight with a row of padding may be refused if the script changes what it copies

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). No values are compared with the model's. A master weight that backward itself feeds must be in `state`. The tests are in `tests/replica/test_outside_parameters.py`.

**How it showed.** In a job without heals, a right script stepped a master weight of an embedding with `padding_idx=0`, and gave the model a clamped, pruned or normalized copy. It ran before [the fix for rows of padding](a-row-of-padding-passes-for-a-master-weight.md), and was refused after it.

**Cause.** That fix wants all values of a master weight that begins with zeros to be the model's.

**Fix.** None has landed. Pass the master weights in `state`. To compare the values only if a backward has reached the parameter lets a master weight pass whose gradient the script assigns, but not one that a backward feeds.
To want only most of the values to agree was tried. It let a copy of the model's table pass that Adam trained on its own gradient. The fix for rows of padding stays, since the bug that it closed was silent.

**Test.** `test_a_padded_master_weight_that_a_backward_feeds_may_be_clamped` in `tests/test_replica_outside_the_model.py`, which is expected to fail.

**Cost.** None.
