# With a torchrun for each replica, a replacement could lack state

**Found by** an independent check of the launchers.

**How it showed.** A script copied its model as a loop ended. That was not refused, and after a kill the weights differed.

**Cause.** `Replica` made its checks for replacements only where a launcher had said that it restarts ranks. A shell loop says nothing.

**Fix.** It also makes them if the launcher's `WORLD_SIZE` is less than the job's, unless `replacements` is off.

**Test.** The reproducer `launchers/torchrun_replacement_lacks_the_models_copy.py`.

**Cost.** Such a script is refused even if nothing would restart it, until it sets `replacements` to off.
