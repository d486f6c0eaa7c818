# Whose checkpoint is it?

## Which of two runs has saved later?

**The problem.** `save_checkpoint` may find another run's save of a higher iteration. That may be an old run's, to be replaced. Or the job may have formed again while this host was paused, and then it must stay.
The save's wall time was compared with the time at which this rank had joined. With the other's clock a day ahead, a new job left its saves out. With it a day behind, a writer replaced iteration 9 with 2.

| option | verdict |
|---|---|
| The files' own times | On a local disk that is the same clock. Not built |
| The run's generation | Generations count from 1 again in a new job. Not built |
| Ask the agent whether it has a quorum | It has none either when the others exit while rank 0 makes a last save. Not built |
| A number for each run, kept in the folder | More files, and it says no more than the next row. Not built |
| **A save that this process had seen before its last commit is earlier** | Built, with no change of format. After any refusal, the next commit lets the job save again |

A process's first look at a folder has nothing to compare with. To refuse then would break every shorter rerun that saves only at its end. So that one look uses the clock, for the time since the rank's last vote only.
What is left needs three things at once: a host paused before its first save there, a job that has formed again without it, and a clock that is off, as a frozen VM's may be. The live job's next save mends the folder.
That was [shown, and the first look now uses the files' own times](../bugs/fixed/K11-a-paused-host-replaces-a-later-save.md).

## Which program may resume from `DRIFTSUM_CHECKPOINTS`?

**The problem.** A second script whose state had the same shape went on from the first one's.

| known by | verdict |
|---|---|
| The job's name | It changes when a job is submitted again |
| The whole command | A greater count is an argument, and schedulers copy scripts to new paths |
| The state's layout | `Replica` checks that already, but a fine-tune has its base model's |
| A mark that the job has finished | It would refuse a run that goes on to a greater count |
| **The file name of the script or executable** | Built. The error comes in `init`, before the rank joins, and changes nothing |

The names are empty files beside the checkpoints. So the format is the same, a job's ranks may run several programs, and `rm` hands a folder over. Two experiments with one `train.py` still need two folders.

## May a launch with other arguments resume?

A count, a learning rate and a scheduler's job id look alike on a command line. 0.1.0's manual says that a script "resumes whatever its arguments", and that its count may change.

| option | verdict |
|---|---|
| Refuse, until a note in the folder is deleted | Built, and undone. It broke that promise, five of our own tests, a job that grows (SV3), and any requeue whose command has a time stamp, with nobody there to delete the note |
| Allow numbers to grow | A sweep over rates or seeds does just that |
| Compare the state that the script builds before it loads | It differs in every launch of a script with no seed, and a longer schedule changes it too |
| Keep the last checkpoint of each set of arguments | A command with a time stamp would fill the disk |
| **Resume, and say that the arguments differ** | Built. The note is in the checkpoint's subfolder, so a launch that saves nothing can't make it its own |
