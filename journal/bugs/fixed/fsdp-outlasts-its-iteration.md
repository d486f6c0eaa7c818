# What FSDP2 held for one iteration outlasted it, so that later ones used old weights or an aborted attempt's gradients

Status: fixed

**How it showed.** Under HSDP, an evaluation at the end of a body made the next iteration use the weights from before the update, with no fault and no error.
After an abort, gathered zeros or the gradients of an unfinished accumulation entered the next attempt. With a frozen FSDP2 teacher, one kill ended the job in
`Mismatch`.

**Cause.** A root module stays gathered from a forward pass until a backward one, and keeps unreduced gradients where `zero_grad` doesn't look. `Replica` never
told FSDP2 that an iteration was over. 7aff0b9 resharded the model, but not modules outside it, nor a gather that had been started ahead. It dropped gradients
only if the body had raised, and only with a PyTorch that has `reset_iter_state`.

**Fix.** Before every attempt, all FSDP2 modules of the process are reset, whatever became of the last one. Before the update they are resharded. For PyTorch
2.11, `_fsdp.py` does the reset by hand.

**Test.** `test_fsdp_forgets_a_body_that_an_abort_ends_after_one_micro_batch` in `tests/test_replica_leftovers.py`, and the cases *taught*, *evaluated* and
*prefetched* of `tests/test_one_process.py`.

**Cost.** A module that the script keeps gathered, such as a teacher, is gathered again in each iteration. The reset uses private names of PyTorch's.

**Attempts to break it.** An independent check ran the reset by hand on PyTorch 2.11 itself, on the CPU. The first test above passed. So did, from
`tests/test_one_process.py`, the kill under *fsdp* and the resume under *hsdp*, without `Rprop`, which 2.11 can't step on DTensors. The kill under *hsdp* was
refused in its first iteration, as intended: in float16 and float64, HSDP averages by a `SUM`, and 2.11 has no hook to correct that for an absent replica.
