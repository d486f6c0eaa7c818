# Under the Trainer, a fault after an epoch that a hook has ended can change the weights, if the data depend on the epoch

Status: open

**Found by** an independent run of generated scripts. d2df974d has it too.

**How it shows.** All ranks end with other weights than an undisturbed run's, and exit with 0:

```sh
python -m testing.scripts --front trainer --ranks 3 --only=curriculum,epoch-ended-by-hook --fault raise:0:epoch-ended-by-hook/step/0:5
```

**Cause.** Not traced, and no fix has been tried.

**Test.** `test_a_script_whose_data_depend_on_the_epoch_outlasts_a_fault` in `tests/checkers/test_generated_scripts.py`, expected to fail.
