# Under Accelerate, a resume changed the weights of a script that skips batches and draws noise

**Found by** an independent run of generated scripts. d2df974d has it too.

**How it showed.** All ranks ended with other weights than an undisturbed run's, and exited with 0:

```sh
python -m testing.scripts --front accelerate --only=curriculum,input-noise,resume,skipped-batch --fault preempt:1:curriculum/epoch/0:3
```

**Cause.** An epoch whose last batch is skipped leaves a body open, which then commits without `optimizer.step()`. The `Driver` counts it, and seeds each body by that count. `save_state` stored only the optimizer's steps, so a resumed job's count was lower, and it drew other numbers.

**Fix.** The place also counts such bodies, and a `Driver` starts from the sum. So does the search for the numbered checkpoints that a repeated step writes again.

**Cost.** `driftsum_place.json` has one more field, which is 0 where it is missing. A script that has such bodies draws other numbers than before in its later calls of `epochs`.

**Test.** `test_a_script_whose_data_depend_on_the_epoch_outlasts_a_fault[AG4]` in `tests/checkers/test_generated_scripts.py`.
