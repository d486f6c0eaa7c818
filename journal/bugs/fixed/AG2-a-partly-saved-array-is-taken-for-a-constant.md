# A large array of which a hook saved a part was not undone

Status: fixed

**Found by** an independent check of the repairs to the adapters.

**How it showed.** `on_save_checkpoint` saved `counts[:used]`. After one kill it had counted 52 rows for 48.

**Cause.** HK11's fix took the array for a constant, since nothing in the checkpoint had its size.

**Fix.** Nothing counts as a constant if the hooks add arrays to the checkpoint.

**Cost.** Such a module's large constants are copied in each step again: a second for HK11's 120 MB and table.

**Test.** `tests/reproducers/scripts/lightning_undo_takes_a_partly_saved_array_for_a_constant.py`.
