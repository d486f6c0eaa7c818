# A table that is trained outside the model passes for a copy if its first row does

Status: fixed

**Fixed** by [the contract](../../design/a-contract-in-place-of-guesses.md). Any outside parameter that backward feeds and `update` changes is refused. The tests are in `tests/replica/test_outside_parameters.py`.

**How it showed.** In a job of two replicas without heals, `update` trained an `nn.Embedding` outside the model, and no batch had token 0. Three such scripts ran, and their tables differed between the replicas:

1. The table began as a copy of the model's.
2. It had the shape of the model's, both had a row of padding, and it was stepped by hand.
3. It was stepped by hand, and also averaged towards the model's.

The first two are old. The third came from [the fix for moving averages](a-moving-average-is-taken-for-a-stray.md), and had been refused before. That fix stays, since a mean teacher is far more common than this script.
A copy of a `Linear` layer was refused: every outside parameter must pass for a script to run.

**Cause.** Master weights and averages are told by their first eight values, and those got no gradient.

**Fix.** In part: [a row of padding](a-row-of-padding-passes-for-a-master-weight.md) no longer makes a master weight. A fix for the rest was built, and dropped.

It took a table that a backward had reached and whose first values had no gradient, and noted the 64 values with the largest gradients before an update. It refused the table if its step there, less the part that led towards a weight, followed its own gradient (a cosine over 0.9). It spared a table whose gradient was like the model's, or whose values the model had taken.
That refused all three scripts. But an independent check ran 96 right scripts whose `update` never reads the table's gradient, and it refused 2 of them: a normalized moving average with a squared loss, in float32 and in bfloat16. The gradient of such a loss lies along the values, and so does the step that normalizes them. So no other threshold would help.

To judge an average by all of its values takes a copy of it and of the weights in each update. To judge a master so would refuse a right script that clamps a few of the model's values after it has copied them.

**Test.** `test_a_trained_table_whose_first_row_follows_the_models_is_refused` in `tests/test_replica_outside_the_model.py`, which is expected to fail.

**Cost.** None.
