# A reboot between two loops lost the state

**Found by** an independent check of the operator's tools. 0.1.0 has it too.

**How it showed.** One of two hosts rebooted while the other's rank waited in a barrier. That raised `Incomplete`, and the rank exited with the only copy. P8, P60.

**Cause.** In a new run every rank counts as away until the next commit. Nothing kept the state after that exception.

**Fix.** As for [OT6](../open/OT6-a-fault-between-loops-may-lose-the-state.md), which also says what is left. The call still raises. A barrier that simply opened could let a rank read a file that another is still writing.

**Cost.** Every rank starts again, and the lines after the loop run again.

**Test.** `tests/reproducers/known/reboot_between_loops_loses_the_state.py`.
