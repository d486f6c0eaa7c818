# The watch for parameters outside the model broke two right scripts

Status: fixed

**How it showed.** An independent check ran two scripts with an `update` of their own, which had worked before [that watch](two-mistakes-go-unseen.md). No release had it.
One called `teacher.to(device)` on a sharded module in its body, and got "Couldn't swap" from PyTorch. The other copied the averaged gradients to float32 master weights in its body, in a job without heals, and was refused.

**Cause.** PyTorch converts a sharded parameter by `swap_tensors`, which refuses a tensor that has a weak reference. And any outside parameter whose gradient changed in the body was taken for one that `backward()` trains.

**Fix.** The watch holds plain references, and only within a loop. In a job without heals it lets through a parameter whose first eight values, after rounding, are those of one of the model's.

**Test.** `test_right_scripts_with_parameters_outside_the_model_run` in `tests/test_replica_outside_the_model.py`.

**Cost.** An outside parameter that a body deletes may stay in memory until that iteration's update, or until the loop ends if it has had a gradient.
Two kinds of script that were right in a job without heals are still refused, until they put the parameter in `state`: one that averages an outside parameter's gradient by hand, and one whose body feeds master weights that the model holds only quantized.

**Attempts to break it.** Read only, by a second reader, who found nothing.
