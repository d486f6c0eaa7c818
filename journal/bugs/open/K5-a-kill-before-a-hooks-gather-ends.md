# A kill before a hook's gather ends the job

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A hook gathers the loss after each step, only to print it. One rank is killed there, and the survivor dies with the only state. P8, P200.

**When.** One kill after the optimizer's step, in a script whose hook gathers a loss to print it. The survivor raises `Incomplete` and dies: `StateLost`, exit 86. Reading a void figure does the same. 8a3ad547 and e36f7055 traded a wrong answer for this loss.

**Fix to try.** A rank that must fail passes its state on first, or saves it, as _replica/leaving.py does. That mends K3 to K5, K8 and K12 together.

**Test.** `tests/reproducers/known/kill_before_a_hooks_gather_loses_the_job.py`, expected to fail.
