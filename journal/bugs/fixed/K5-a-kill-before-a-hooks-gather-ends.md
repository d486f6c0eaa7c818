# A kill before a hook's gather ends the job

**Found by** an independent check of what the project admitted.

**How it showed.** A hook gathers the loss after each step, only to print it. One rank is killed there, and the survivor dies with the only state. P8, P200.

**When.** One kill after the optimizer's step, in a script whose hook gathers a loss to print it. The survivor raises `Incomplete` and dies: `StateLost`, exit 86. Reading a void figure does the same. 8a3ad547 and e36f7055 traded a wrong answer for this loss.

**Cause.** The call had to raise, and nothing could take the step back.

**Fix.** The step is made again. Where the script's own loop can't be unwound, the survivors give the earlier state to the replacement before they exit. See [the design](../../design/replays-and-hooks.md).

**Cost.** As for T22. Under Accelerate such a kill restarts every rank once.

**Test.** Its reproducer, and `tests/frameworks/test_hooks.py`.
