# In the body of `Replica.iterations`, an uncaught `Aborted` from a call of the library's own ends every survivor

Status: open

**How it showed.** With `Replica(comm=...)`, a script averaged its loss by `comm.all_reduce`. At the first kill that raised `Aborted` on all other ranks, out of
the loop.

**Cause.** The library's calls raise after an abort, and Python doesn't let a generator catch an error of its loop's body.

**Fix.** Under `Replica.run` the error is dropped, since 7aff0b9. For the loop there is none. The call could return a stand-in, as those of `torch.distributed`
do, but then its report would claim a step that never completed. Or it could be refused at the start, but a script that catches `Aborted` is right, and we can't
tell whether it does.

A stand-in with a report that names only this rank was weighed too. But two scripts can be the same up to the call: one needs it to return, and the other needs it to raise, since it catches `Aborted` and otherwise records the sum.
The second would then record a partial sum in silence, which the fifth promise forbids. Only reading the caller's bytecode could tell them apart, and not behind a `with`. Nothing was built.

**Test.** `test_a_call_of_the_library_s_own_in_a_body_survives_an_abort` in `tests/test_replica_habits.py`. Its case *iterations* is expected to fail.

**Cost.** None known.
