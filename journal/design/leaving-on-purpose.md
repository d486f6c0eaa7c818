# How does a host leave a job without costing it an attempt or a commit?

Its launcher holds SIGTERM back, and its agent asks for a view that pauses the job at the next commit. The ranks then save what has no other copy, and only then get the signal. `driftsum drain` is the same, but may be refused.
The code is `ranks/farewell.rs` and `node/farewell.rs` in the protocol, and `run/notice.rs` in the launcher.

## Where to stop
| option | why not |
|---|---|
| a handler in the script sets a flag, and all ranks vote on it | every script needs it, and one host's notice would end the whole job |
| drop the host's ranks in the view that follows a commit | the others are in the next attempt when its agent goes. Nor could it learn in time that a second holder leaves too, or take a drain back |
| keep a view change open until the host has gone | a second host could not join in, and a save that outlasts `patience` looks like silence |
| **a view that lists who leaves, and is stalled** | chosen |

Stalled views existed, so ranks, status and time limits needed nothing new. Views are ordered, which settles who may count on whom when notices come at different times.
The list holds for one view, and each host repeats its entry with its report. So a host that dies in its pause needs no cleaning up.

## Who holds the signal
Slurm signals every process of a step, so a rank must outlive its own SIGTERM. A library may not start a thread for that, nor take a handler from the program. So the library installs one only where the default is in force.
The handler asks the launcher over a socket, and the socket raises the signal again (`O_ASYNC`) when the launcher agrees or dies. A rank that alone is signalled dies a second later.

A program with a handler of its own gets the signal during the pause. If it still waits to enter a second later, the pause ends and the host stays listed as leaving, so nobody counts on its copies.

## What failed
- *Waiting for the commit without a limit.* With the other of two hosts dead, none comes, and no view either. After `patience` and two usual iterations, a rank that has not voted gives its attempt up and saves the last commit.
- *The rule that hurries deferred requests on an idle host* aborted the attempt that other hosts were still in. It now ignores a request that is only a pause.
- *Saving at `close()` under `Replica`.* By then its loop has ended, and the resumed job would finish at once.
