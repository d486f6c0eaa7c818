# After a fault, `trainer_state.json` had the callbacks' state from before the last checkpoint

**Found by** an independent run of generated scripts, with Trainer seeds 884013 and 884034.

**How it showed.** After a pre-emption, or a kill of rank 0, `save_state` wrote the `stateful_callbacks` of the start of training, where an undisturbed run writes those of its last checkpoint. The checkpoints themselves, and the weights, were right.

**Cause.** The Trainer notes its callbacks in `state` only on the rank that writes a checkpoint. A heal or an automatic checkpoint may take `state` from another rank.

**Fix.** Every rank notes them before a checkpoint, and the writer's own second note goes to a copy.

**Cost.** None to speak of.

**Test.** `tests/reproducers/scripts/trainers_last_state_has_stale_callbacks.py`.
