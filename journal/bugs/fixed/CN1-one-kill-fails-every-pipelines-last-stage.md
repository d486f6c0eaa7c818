# One kill lost a pipelined job's state

**Found by** an independent check of the connectors.

**How it showed.** A first stage was killed. Every last stage's loss raised on a stand-in, which `run` drops. The next attempt then raised in all of them at once, and the job ended with `StateLost`.

**Cause.** A schedule keeps the losses, receives and gathers of a step that has raised. Only FSDP2 was reset.

**Fix.** Wherever FSDP2 is reset, so is each schedule that has made a step since. We don't wait for a receive that is under way: it holds its own buffer, and its sender may be dead.

**Test.** The reproducer, and `test_a_pipeline_goes_on_after_an_error_in_an_aborted_step` in `tests/replica/test_replacements.py`.

**Cost.** A pass over each schedule's microbatches in every attempt, and more of PyTorch's private names.
