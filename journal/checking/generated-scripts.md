# Generated scripts

Most wrong results of the PyTorch layer came from an ordinary script and one ordinary fault, at a line that no test had chosen.
So `testing/scripts` draws both the script and the line.

```sh
python -m testing.scripts --seeds 0..50 --front replica,lightning --without open
python -m testing.scripts --front trainer --only=best-model --fault kill:0:after/step/0:3 --keep kept
```

The second form repeats one case, and each failure is printed in it. `--keep` leaves each job's script, log and files.

## How it works

A seed draws 2 or 3 ranks and 6 to 21 *fragments*: a few lines each, such as a batch norm, a scheduler or a save between epochs.
They fill the *slots* of a template for `Replica`, Accelerate, Lightning or the Trainer. All are in `testing/scripts/parts/`, whose format `fragments.py` describes.

| the run | must match | in |
|---|---|---|
| undisturbed, under `driftsum run --restart` | the plain script on Gloo, both without the fragments that draw random numbers | the final state, every file, and each value that the script passes to `observe`, to rounding |
| with one fault | the undisturbed run | the same, bit for bit, with exit code 0 |
| with a kill and `max_missing=1`, under `Replica` | the plain script, which averages over each commit's members | the same, to rounding |

The undisturbed run counts its visits to each statement, and a fault strikes one rank before one visit. It is a kill, an exception, a pause, a kill of the agent,
or SIGTERM or SIGKILL to the launcher. After the last two the command runs again, and resumes from `DRIFTSUM_CHECKPOINTS` or from the script's own checkpoint.
A lost rank may miss a value, but no rank may see a wrong one, and some rank must see each. A failure is shrunk by dropping fragments.

**`--without` leaves out fragments, tags, kinds of fault, and faults in a slot.** The tag `open` marks what shows a bug that is still open. Remove it with the fix, and add a fragment for each new bug.

## Choices

- **Ranks are forked from a warm process,** since imports take several times as long as a script. The real launcher starts a stub, and the rank joins the stub's process group. `--cold` starts new processes, to rule the fork out.
- **A call is put before each statement of the script's syntax tree.** So fragments need no marks, and a kept `train.py` is an ordinary script.
- **Each fragment draws its own lot from the seed,** so a new fragment leaves most seeds' scripts as they were.

The first stub made two false alarms. A rank outlived its killed stub, and held the checkpoints' folder. And a SIGTERM that came before the fork reached no rank.

## What it doesn't compare

- Times, and files that describe their writer, such as `rng_state.pth`. Of `save_checkpoint`'s folders it reads the model and the optimizer.
- With Gloo: the Trainer's `train_loss`, and the adapters' running statistics of norms. There each rank has its own.
- Lightning's `metrics.csv` after a second launch, which empties it. A record may come twice.

It has one host, one fault in a run, and no sharded model.

## What it found

| front end | takes | what happens |
|---|---|---|
| Lightning | plain use | `trainer.estimated_stepping_batches` in `configure_optimizers` ends the job with `ConfigError` |
| Accelerate | plain use | After an evaluation in the script's own loop, a `gather` before the next `optimizer.step()` ends the job |
| Accelerate | a resume | A `save_state` after a `break` from the loader resumes inside the finished epoch |
| Lightning | a kill | An abort doesn't undo what the module keeps by `on_save_checkpoint`, so the weights differ |
| the adapters | a kill | A replacement draws other random numbers at its epoch's start, so the weights differ |
| Accelerate | a kill | A replacement repeats its epoch's first lines on the healed optimizer, and the job ends with `Diverged` |
| Lightning | a kill | `LearningRateMonitor`'s records are lost with rank 0 |
| `Replica` | a kill | A rank that is lost before it has wrapped its model in DDP ends the job |
| Lightning | a kill | So does one that is lost before the sanity check, if the model has a buffer |
| Lightning | a kill | An abort doesn't undo a callback's tensor that a hook changes in place |
| Lightning | a kill | With persistent workers in its loader, a replacement's validation draws other random numbers |
| Lightning | plain use | `should_stop` amid accumulation skips the last validation, and its checkpoint |
| Accelerate | a kill | An abort forgets `set_trigger()`, so the job doesn't stop |
| `Replica` | a kill | An abort doesn't undo a body's change to `optimizer.state` |
| `Replica` | a resume | After `load_checkpoint`, an epoch goes on with the rate and the frozen layers that the first epoch has set |
| the Trainer | a dead agent | One checkpoint more than `save_total_limit` may be left |

About half came from drawn seeds, and the others from a new fragment with a fault that was placed by `--fault`.
It also showed each of five known bugs that were placed so: a save and a sum between loops, a save in `on_commit`, a gather after the step, and a broadcast at an epoch's start.

Some pairs of fragments differ through no fault of Driftsum's, and so exclude each other. Plain Accelerate doesn't shuffle anew after a `break`.
A resume in mid-epoch repeats the script's lines at the epoch's start. Lightning's checkpoint precedes `ReduceLROnPlateau`'s step, and lacks an average's buffers that aren't persistent.
PyTorch's `load_state_dict` casts an optimizer's state. These causes come from reading, and were not tried on Gloo.
