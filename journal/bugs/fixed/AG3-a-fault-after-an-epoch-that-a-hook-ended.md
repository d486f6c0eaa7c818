# A replacement's hooks of an epoch's start saw another epoch or step than the job's had

**Found by** an independent run of generated scripts. d2df974d has it too.

**How it showed.** Under the Trainer, a hook ended an epoch early, and `on_epoch_begin` chose the data by `state.epoch`. After a fault all ranks ended with other weights than an undisturbed run's, and exited with 0:

```sh
python -m testing.scripts --front trainer --ranks 3 --only=curriculum,epoch-ended-by-hook --fault raise:0:epoch-ended-by-hook/step/0:5
```

A setting that such a hook makes from `global_step` did the same, under Lightning too.

**Cause.** A replacement runs its epoch's first hooks with the state of the step that it joins at, and with the epoch's number for `state.epoch`. But after an epoch that has ended halfway, the job's hooks had seen 0.5, not 1.

**Fix.** Each rank notes the framework's counters as an epoch begins. A heal and an automatic checkpoint carry them, and the replay runs with them.
A file that those hooks name by the step now has the name of the job's own. So a replacement in the middle of an epoch replaces nothing that `torch.save` or safetensors has written there.
That is left out after a resume and with `max_missing`, where the file may be another epoch's, and the hook may read it back.

The callbacks' own state is still that of the step, so that a hook which applies it again, as for a resume, applies the latest.

**Cost.** A few more numbers in the state. A setting that a script makes from the step both at an epoch's start and after steps, but not before them, is now that of the epoch's start until its next change ([K9](../open/K9-a-callbacks-plain-state-starts-again-in.md)).

**Test.** `test_a_script_whose_data_depend_on_the_epoch_outlasts_a_fault` in `tests/checkers/test_generated_scripts.py`, and `tests/reproducers/scripts/epochs_first_hook_sees_a_later_step.py`.
