# `Replica` refused a moving average of the model that got gradients

Status: fixed

**How it showed.** An independent check kept an EMA of the model outside `state`, in a job without heals, and called it in the body without `no_grad`. Nothing read its gradients, so the script was right. It was refused with "`update` trains a parameter that isn't in the model".
If it got gradients in every iteration, that was an old bug. If it got them seldom and the script cleared them, it came from [the hooks on outside parameters](a-parameter-that-seldom-trains-goes-unseen.md).

**Cause.** An outside parameter counted as trained if it got a gradient and `update` then changed it.

**Fix.** Without heals, a change that no optimizer has made is passed over if it takes the parameter's first eight values straight towards those of one of the model's weights of that shape, as that was before the update or is after it. At least eight values in all must fit, and each update is judged anew.
Any other change is judged as before, such as an average of something else than the weights, or a whole copy's average of a sharded model.

If a heal is possible, the average is still refused, since a replacement would lack it. The error now says to pass it in `state`.

**Test.** `test_an_average_whose_gradients_are_cleared_unread_is_not_refused` and `test_an_average_that_a_replacement_would_lack_is_told_to_go_in_state` in `tests/test_replica_outside_the_model.py`.

**Cost.** Only without heals, and while an outside parameter gets gradients: each update copies eight values of it, and of each weight of its shape. If the update changes it, those are compared on the CPU, which waits for a GPU. This has not run on one.

**Attempts to break it.** An independent check ran 20 scripts that train a twin of the model, before and after the fix, and 12 of them with two replicas. The twin was a copy or new, in float32 or bfloat16, and was trained always or once, slowly, by distillation, or with a pull towards the model.
No twin of a `Linear` layer differed between replicas in silence. [A scale beside a real average](a-trained-scale-passes-for-an-average.md) newly passed, and so did [a table whose first row gets no gradient](only-a-tables-first-values-are-compared.md). [An average in a 16-bit type may still be refused](an-average-in-a-narrow-type-is-refused.md).
