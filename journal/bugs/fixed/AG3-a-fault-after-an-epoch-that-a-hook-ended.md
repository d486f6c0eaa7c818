# Under the Trainer, a replacement's hooks of an epoch's start saw another epoch than the job's had

**Found by** an independent run of generated scripts. d2df974d has it too.

**How it showed.** Under the Trainer, a hook ended an epoch early, and `on_epoch_begin` chose the data by `state.epoch`. After a fault all ranks ended with other weights than an undisturbed run's, and exited with 0:

```sh
python -m testing.scripts --front trainer --ranks 3 --only=curriculum,epoch-ended-by-hook --fault raise:0:epoch-ended-by-hook/step/0:5
```

**Cause.** A replacement ran its epoch's first hooks with the epoch's number for `state.epoch`. But after an epoch that has ended halfway, the job's hooks had seen 0.5, not 1.

**Fix.** Each rank notes `state.epoch` as an epoch begins. A heal and an automatic checkpoint carry it, and the replay runs with it.
A wider fix, for the step too, was undone: [that part is open](../open/AG3-an-epochs-first-hook-sees-a-later-step.md).

**Cost.** Two more numbers in the state.

**Test.** `test_a_script_whose_data_depend_on_the_epoch_outlasts_a_fault` in `tests/checkers/test_generated_scripts.py`.
