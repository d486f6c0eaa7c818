# An epoch's first hooks ran twice in one process

**Found by** an independent check of the latest fixes. No release has it.

**How it showed.** Under Lightning or the Trainer, a hook at an epoch's start added a forward hook to a layer, and waited in a barrier. After the loss of two ranks, or a resume from an automatic checkpoint, the layer had two. The job ended with other weights and exit code 0.

**Cause.** A fix for R1 ran those hooks a second time, so that ranks which replay together would meet in their barriers. It put only the shared state back.

**Fix.** That change is undone. Accelerate's fix stays, since it runs those lines once.

**Cost.** [R1's race](../open/R1-ranks-train-on-half-a-file.md) is open again under Lightning and the Trainer. It needs a file that is read while it is written, and this bug needed no timing.

**Test.** `tests/reproducers/scripts/replacements_run_an_epochs_first_hook_twice.py`.
