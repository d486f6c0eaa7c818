# What does a script see outside its bodies, after a fault?

## The problem

Only the body was a transaction. What followed a commit ran at most once, and a replacement replayed the lines between loops on made-up facts.
Independent checks found fifteen wrong answers and losses from those two decisions, such as K1, T1, T21, T22, F2 and K5.

## Hooks: the step is made again

Each rank copies its state as a body begins. That took 0.18 to 0.33 s for 1.0 GB on one busy core, and 0.48 s the first time. Going back took 0.24 s. It has not run on a GPU.
The next attempt's first call carries the votes, so a healthy step gains no call. A loop's last iteration gains an empty attempt, and a framework's epoch one exchange.

| option | why not |
|---|---|
| the replacement runs the missing `on_commit` alone, with no copy | hooks read what the body has left, such as its loss |
| a barrier after the hooks | a rank saves for a pre-emption or a timeout only as it enters an attempt, and would now wait elsewhere |
| go back after any loss before the next attempt | rank 0's plain counter of bad evaluations would count twice whenever one of thousands of idle ranks dies. That is right today, and far more common than a file or a `stop()` of another rank's own |
| go back in place after the next epoch's first hooks | `if epoch == 3: self.flag = True` would stay set for the step of epoch 2. So the ranks meet before those hooks. After that, only new processes go back |
| under Accelerate, give the failed call a stand-in | the script would save a best model by a wrong figure. The survivors hand the earlier state on, and are restarted |
| a shard goes back as soon as its hook is cut short | another shard may not have, and an automatic checkpoint would mix them. So shards go back only in a commit. Until then a second copy keeps swapped weights out of a save |
| a shard's mean raises if it lacks a rank | other shards' means may have ended, and those ranks would wait in their next gather. So the hook runs on among the rest, and is then made again |
| only the replica that was hit runs that hook again, with the others' mean | it was built, to spare survivors a second run (GS4 to GS6). But a rate that the mean had set then changed the weights in silence (ST5) |
| a barrier in a hook opens for the rest, so that nobody repeats it | rank 0 may then merge the ranks' files, and lack one in silence |
| survivors skip a repeated hook if a digest shows that it changed no state | a GPU's second pass may differ in its bits, and they would then never skip. So they keep the state that the hook had left, and all ranks load that |
| copy the weights only once a hook writes to them | a `TorchFunctionMode` changes how evaluations compile and which kernels they use. A copy on write moves the weights' memory, which CUDA graphs hold. Neither was built |

**What failed.** The first version logged a repeated step's records twice, which two tests of the Trainer refused, and updated Lightning's `WeightAveraging` twice, since its average is saved by a hook.
So the history counts a step's records, and notes the file names that it has found free. We had also meant to delete Lightning's void figures. They are still needed where no step can be repeated.

At first every rank ran a repeated hook again, so a survivor's plain variable counted twice (RU1). Now the job records the results of `on_commit`'s calls too, and only a rank that has missed it runs it.
That also allows going back for ranks other than 0. The variable still counts twice in a hook that was cut short.

## Replays: results, states and the place

Results are recorded by stretch, kind and turn. We did not refuse large ones in a healthy run, as planned: a gather of predictions between epochs is ordinary, and the guide allows it.

We had planned to keep a loop's state only if the script reads it. But a hook on the model would be pickled with it, and would miss `model.weight`. So all small states are kept.
Large ones would multiply every heal and checkpoint. To refuse the replay instead would make rank 0 irreplaceable, and a checkpoint useless, in a script that only saves `last.pt`.
So such a replay goes on, and the usual writers replace no file.

That was first too wide and too narrow. It held back copies of data (GS1), and let an early save replace a later one (GS2). The question is not which state a save has, but whether the job is known to be past it.
So the history counts the loops that each replica had behind it at its last commit. To let every write happen, and put the old files back afterwards, would lose them to a second kill.

A resume can't tell a new learning rate right after the load from the first epoch's own line. The replay decides: if it arrives at the file's value, that holds.

**Not built:** a sum between loops, by the survivors of a kill. They can't wait for the replacement, which joins only in an attempt, and to raise would lose the state.
