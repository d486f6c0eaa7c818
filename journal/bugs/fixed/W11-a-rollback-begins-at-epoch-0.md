# A rollback by `load_state` began at epoch 0

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 18 steps for 12.
- **Cause.** F8's fix took every later call of `epochs` for a new phase.
- **Fix.** A call with the checkpoint's count goes on from it, if the last call was left early.
- **Test.** Its reproducer.
- **Cost, and what is left.** [A new phase of the same count, after an early stop, looks the same](F8-equal-phases-are-not-told-apart.md).
- **Since then** such a script [numbers its calls, or is refused](../../design/phases-under-accelerate.md).
