# A clock in the state lets a state that no commit had be saved

Superseded: [no changed byte is excused any more](SG5-close-saves-a-changed-pickle-that-has-a-clock.md), and such a program calls `save_now()`.

**Found by** an independent check of the fixes to pre-emption. It came with the fixes of B7 and SV5.

**How it showed.** A state has an epoch, a batch, and seconds that are kept after the block. On SIGTERM the lines after the inner loop move to the next epoch. That was saved at exit, so the job resumed after 100,000 batches instead of 10.

**Cause.** A value that changes before every entry excused its whole block of 4 KiB, and all plain Python values share one.

**Fix.** Each plain value has its own CRC, and so has each list's length. At exit only such values, and arrays of up to 8 bytes, are excused. `close()` also excuses blocks, since it has always saved.

**Cost.** If a longer array or a pickle changes after every block, an exit without `close()` leaves the commits since the notice unsaved, as d2df974d does, and says so.

**Test.** The test of values in `tests/launcher/test_notice_saves.py`, and `tests/reproducers/core/clock_in_the_state_lets_a_changed_place_be_saved.py`.
