# What follows when a rank is killed in the iteration of a `break`?

The ranks decide at once, in empty attempts, by what each has observed. The code is `torch/_replica/leaving.py`.

## The problem
A generator sees `break` and an exception alike, as `GeneratorExit`. It can neither raise to the script nor take it back into the loop. If all ranks leave, the attempt commits empty and ends the loop. A kill aborts that attempt, and then:
- the survivors' next collective raised `Aborted`, since a call outside an iteration must follow a commit;
- a `break` that followed from a stand-in, as in `if mean_loss < x`, ended the training early. The rank was refused, but a script that made no further call still exited with 0, since an exception in an exit handler doesn't change the code;
- a refused rank took the last copy of the state with it.

## Options
| option | why not |
|---|---|
| commit inside the script's next collective, as 2e0c33d did | a heal in the middle of FSDP2's gathers. That caused four known issues |
| take any survivor's `break` for the job's | a stand-in ends the training |
| refuse every `break` from an aborted attempt | restarts all survivors, and ends a job that has no restarts, though their results were real |
| have a replacement commit and then resign, until a survivor shows that it had no exception | a script without `wait_for_all` loses that rank at its end |
| **decide before the script's next line** | chosen |

Each rank says whether it is still in the loop, has left with real results, has left after a stand-in, or has just been healed.
The loop has ended if none stays, and one was sure. Otherwise those that left fail, but the first replica's wait until another replica has the state and no such rank.
So `if mean_loss < x: break` costs a restart of the ranks that it fooled, and no iteration.
An `Aborted` from `comm.all_reduce` in a `for` body cost the same, or the job if it had no restarts. So such a call now gives a stand-in (`direct_calls.py`). `run` and other threads still get the error.

One history remains that looks like a `break`: the only survivor has an exception of its own, just as another rank is killed. The replacement then leaves the loop too.
If no rank that was sure comes to the next loop or `wait_for_all`, all get `ConfigError` there.

A job without restarts still ends if all survivors `break` after a stand-in. `if i == 3: break` and `if mean_loss < x: break` then look the same, and only the first may end the loop. Nothing can take a script back into its `for`, so no answer is right for both.

## What failed
- *Doubt by "the attempt is aborted".* A background thread hears of the kill, so ranks with real results were refused by a race. Now a rank is in doubt only if it got a stand-in, read `replica.aborted` as true, or made a direct call in that body.
- *The first tests passed, though the decision never ran.* `close()` raises `GeneratorExit` a second time at a `yield from`. The survivors failed, the job began again from iteration 0, and reached the same weights.
  The tests' launcher now fails any restarted process that finds no running job.

`tests/replica/test_breaks_and_kills.py` has 33 cases, with two and three replicas, and with sharded ones.
