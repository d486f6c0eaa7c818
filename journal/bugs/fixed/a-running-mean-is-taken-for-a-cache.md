# A running mean in an unsaved buffer was taken for a cache, and lost in a heal or a checkpoint

Status: fixed

**How it showed.** A module kept a mean in a buffer that isn't persistent, replaced it in each forward pass, and counted those. After a kill or a resume the mean
started again, and the weights differed from an undisturbed run's, in silence. A module that registered a buffer once, from a collective, did so again in a
replacement, alone, and the job timed out. An independent check found both in [the fix for caches](abort-undoes-too-little.md).

**Cause.** That fix left out every unsaved buffer that had been replaced along with an attribute, also from DDP's broadcast. But only a cache can be rebuilt.

**Fix.** Such a buffer travels with its module's plain attributes that have changed: numbers, strings, shapes, and tuples of those. Only if a tensor or
another object in an attribute has changed too is it left alone, since no heal carries those.

**Test.** In `tests/test_replica_leftovers.py`: `test_a_heal_keeps_unsaved_buffers_and_the_attributes_beside_them_together`,
`test_a_running_mean_with_a_counter_is_broadcast_by_ddp_and_is_in_a_checkpoint` and `test_a_buffer_that_a_body_registers_is_undone_and_healed`.

**Cost.** Heals and checkpoints hold cached tables, and one more entry. If the ranks of a replica have cached different tables, their checkpoint needs the same
`replica_size`. Under DDP's broadcast, replicas must have tables of one size, as they must without `Replica`.

**Attempts to break it.** A second check broke the first version with a rotary table whose length starts as a number and becomes a tensor: the table was carried
without it. That is a cache again: `test_a_heal_leaves_a_cache_alone_whose_length_has_become_a_tensor`.
