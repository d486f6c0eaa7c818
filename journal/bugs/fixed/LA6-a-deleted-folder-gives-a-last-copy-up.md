# A deleted folder makes a job give a silent last copy up

Status: fixed

**Found by** an independent check of the launcher's fixes.

**How it shows.** Under `--restart-job`, the folder is emptied, one host is paused and cut off, and the other and the spare return with empty disks. After half of `timeout` they train from iteration 0, while the silent host holds the state.

**Cause,** from reading: Q5's fix took an empty folder as proof that no run had begun.

**Fix.** Q5's fix is undone. With no whole checkpoint, only the operator's word gives a silent host up.

**Cost.** [Q5](../open/Q5-a-new-job-fails-if-its-spare.md) is open again.

**Test.** `tests/reproducers/histories/deleted_folder_gives_a_silent_last_copy_up.py`.
