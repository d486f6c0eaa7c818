# A replayed hook read back another value than it had saved

**Found by** an independent check of the latest fixes. No release has it.

**How it showed.** Under Lightning, a hook at an epoch's start saved 2.0, loaded it, saved 0.25 to the same file and loaded that. A replacement read 0.25 both times. The job ended with other weights and exit code 0.

**Cause.** A fix for AG3 dropped each `torch.save` to an existing file in such a replay, under the Trainer too.

**Fix.** That change is undone.

**Cost.** [A replay can overwrite a file](../open/AG3-an-epochs-first-hook-sees-a-later-step.md) with untrained weights again, as in d2df974d.

**Test.** `tests/reproducers/scripts/replay_reads_back_another_save.py`.
