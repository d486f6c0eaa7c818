# An abort undid only a short list of things, so the first fault killed every survivor

Status: fixed

**How it showed.** With a `GradScaler`, all survivors raised "unscale_() has already been called". A rotary table that grew in the aborted attempt was put back,
but not its length, so the next forward pass failed everywhere. With `comm=`, a `comm.all_reduce` of the loss raised `Aborted` out of the loop. Each ended in
`StateLost`. 7aff0b9 mended the scaler, and the last under `Replica.run`. But its heal gave a replacement the donor's table without its length, which could be
wrong in silence.

**Cause.** `Undo` knew only buffers and generators. A buffer and the attribute that describes it were treated apart.

**Fix.** A module whose buffers an aborted body has changed gets its attributes, dicts and hooks back with them. Other modules are left alone, since an
attribute may record something that we can't undo. A heal and a checkpoint [keep an unsaved buffer and its attributes together](a-running-mean-is-taken-for-a-cache.md).

**Test.** The cases *cache grows* and *cache shrinks* of `tests/test_one_process.py`; `test_an_abort_puts_a_module_s_attributes_and_hooks_back_with_its_buffers`
in `tests/test_replica_leftovers.py`; and `test_a_scaler_and_epochs_that_a_replacement_has_missed` in `tests/test_replica_habits.py`.

**Cost.** Each attempt makes shallow copies of the dicts of every module: about 4 ms for a thousand modules, on a busy machine.

**Attempts to break it.** An independent check broke it twice. The first fix left out of a heal every unsaved buffer that had been replaced along with
an attribute, [a running mean too](a-running-mean-is-taken-for-a-cache.md). And a module's first buffer outlasted the aborted body that had registered it, with
the stand-in that it was made from. Now every module is noted before a body: `test_a_buffer_that_a_body_registers_is_undone_and_healed`.
