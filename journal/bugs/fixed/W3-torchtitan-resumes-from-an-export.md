# TorchTitan tried to resume from its model-only export

- **Found by** an independent check of the adapters' fixes.
- **Seen.** `Missing key in checkpoint state_dict`, though an automatic checkpoint was there.
- **Cause.** N2's fix counted every later folder.
- **Fix.** Only one whose metadata has `train_state` counts.
- **Test.** Its reproducer.
- **Cost, and what is left.** The steps after the automatic checkpoint are trained again.
