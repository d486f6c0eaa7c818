# A callback's plain state starts again in a replacement

Status: fixed

**Found by** an independent check of what the project admitted.

**How it shows.** A callback counts batches, to warm a loss's weight up. In a replacement it counts from 0, and the weights change in silence. P200.

**When.** One kill. A callback's plain variable starts again in the replacement only. Other weights, exit 0, no warning.

**Fix to try.** Compare plain attributes of the script's own callbacks and module between donor and replacement. Carry those on which all ranks agreed, or refuse.

**Fix.** `_frameworks/numbers.py`. Before each body the ranks share those single numbers in the attributes of the script's callbacks and Lightning modules that training has changed. An abort puts them back. A replacement takes the job's value, or its rank's last if the ranks differ. Flags are left out on purpose: one may say that this process has opened a file. An automatic checkpoint has only the numbers on which all ranks agree.

**Cost, and what is left.** One more small exchange in each step. **Lists, flags and objects still start again,** and so do the numbers of a class that derives from a framework's own callback, unless they are in its `state_dict`.

**Test.** `tests/reproducers/known/callbacks_state_starts_again.py`.
