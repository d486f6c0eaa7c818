# Under Accelerate, a resume can change the weights of a script that skips batches and draws noise

Status: open

**Found by** an independent run of generated scripts. d2df974d has it too.

**How it shows.** All ranks end with other weights than an undisturbed run's, and exit with 0:

```sh
python -m testing.scripts --front accelerate --only=curriculum,input-noise,resume,skipped-batch --fault preempt:1:curriculum/epoch/0:3
```

**Cause.** Not traced, and no fix has been tried.

**Test.** `test_a_script_whose_data_depend_on_the_epoch_outlasts_a_fault` in `tests/checkers/test_generated_scripts.py`, expected to fail.
