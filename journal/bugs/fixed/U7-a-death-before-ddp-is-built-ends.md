# A death before DDP was built ended the job

**Found by** an independent check of generated scripts.

**How it showed.** One rank was killed while it built its model. The survivors' DDP raised `Incomplete`, and the replacement got `StateLost`.

**Cause.** DDP's constructor needs all ranks, and a replacement leaves its calls out.

**Fix.** Where the job could go on, the survivors now leave the rest of them out too, since `Replica` spreads the model's weights in iteration 0. The error is still raised if that DDP is not in the model, or if no `Replica` trains it.

Our first version let every survivor go on. But its script may have copied the model for a teacher by then, which would silently lack the first rank's weights. So a survivor that had built other weights raises as they arrive, and so does one that loads a checkpoint or is healed first. Its replacement is checked as any other is.

**Test.** The reproducer, and `test_a_rank_may_be_killed_before_ddp_is_built` and its neighbours in `tests/replica/test_initial_weights.py`.

**Cost.** A look at the stack in each collective of the set-up. Any other collective there, such as a barrier, still fails with a lost rank.
