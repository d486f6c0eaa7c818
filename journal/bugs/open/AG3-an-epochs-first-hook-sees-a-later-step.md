# A replacement runs an epoch's first hooks with a later step and untrained weights, so it can train with other settings or overwrite what they saved

Status: open, under Lightning and the Trainer.

**Found by** the work on [a hook that saw another epoch](../fixed/AG3-a-fault-after-an-epoch-that-a-hook-ended.md). d2df974d has it too.

**How it shows.** A hook at an epoch's start sets the loss's smoothing from `global_step`. After a kill in the middle of the epoch, the job ends with other weights and exit code 0.
If that hook saves the weights, rank 0's replacement saves its own untrained ones. A file that is named by the epoch is overwritten with those, and one that is named by the step is added.

**Cause.** The replay has the counters of the step that the replacement joins at, and runs before the weights are loaded.

**What was tried.** Each rank noted the framework's counters as an epoch began, and the replay ran with them. A file that is named by the step then has the name of the job's own, so in such a replay `torch.save` and safetensors replaced no file.
That closed both cases, and each half caused a silent wrong answer that no release had, so we undid both:

- A setting that is made from the step both at an epoch's start and after each step went back to the epoch's start ([RC2](../fixed/RC2-a-replay-set-a-schedule-back.md)). No one value of the step is right for both scripts. A fix has to carry the setting itself, on whatever object it is ([K9](K9-a-callbacks-plain-state-starts-again-in.md)).
- A hook that used one scratch file twice read the wrong value back ([RC4](../fixed/RC4-a-replayed-hook-read-another-save-back.md)). Our wrong guess was that a file holds what the same line had written. To send such a save to a private file, which the replay's loads then read, has not been tried.

**Test.** `epochs_first_hook_sees_a_later_step.py` and `replay_overwrites_an_epochs_first_save.py` in `tests/reproducers/scripts/`, expected to fail.
