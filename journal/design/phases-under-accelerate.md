# Which call of `epochs` goes on from a checkpoint

## The problem

A checkpoint's place is in one call of `epochs`. The call that follows `load_state` may mean:

| the script | its call is |
|---|---|
| makes all its calls again | the first |
| leaves out those before the checkpoint's | the checkpoint's |
| leaves that out too, since it had ended | the next |
| asks for more epochs | the checkpoint's |
| rolls back after a `break` | the checkpoint's |
| stops early, loads its best, and goes on | a new one |

With equal counts, pairs of these make the very same calls. Only the script's source would tell them apart.
Besides, a call was the `Replica` of its number *in the process*. A process that left calls out disagreed with the job (GS8) and with the automatic checkpoint (GS7), and drew other numbers at an epoch's start.

## What was tried

| rule | result |
|---|---|
| The call after a load always goes on (0.1.0) | A second phase made 0 steps for 12 (F8) |
| Calls are counted from the first | Rounds made 18 steps for 30 (W2), and a rollback 18 for 12 (W11) |
| Equal counts go on, with a warning | F8 came back for equal phases |
| Look for a counter in the registered objects | Not built: it misses a round in a folder's name |
| Know a loader by its order in `prepare` | Not built: a script that prepares one for each phase gives any first call the first loader |
| Give `Replica` an offset for its number | Not built: the history, the earlier models and the final states all count by it |

The wrong guess behind the first three was that some rule would fit all scripts.

## The decision

1. A *phase* is a call's number in a run from the start. The script may state it with `phase=`.
2. Otherwise `phases.readings` lists what the call may be, from its count and its dataset's length. Two readings raise `ConfigError` before the call trains. The remedy works with the checkpoint that exists.
3. Calls that a script leaves out are made as empty ones. So every process has the same `Replica`s, and heals and automatic checkpoints need no rule of their own.
4. A running job's replacement never raises in a doubt. It is taken to make all calls, as the contract asks.
5. The job records which phase its first call was, and heals and automatic checkpoints carry that. A process that makes the same first call follows the record. At first it read the checkpoint again, on the wrong guess that this would still be what the job had read ([AC1](../bugs/fixed/AC1-a-replacement-reads-its-phase-from-a-deleted-checkpoint.md)).

## The cost

Equal rounds, a rollback, and other data after a finished run all worked in 0.1.0, and now need `phase=`. A save in an equal round says so.
Each call that is left out takes a few empty attempts, and a copy of the state as at any loop's end.

Two doubts raise no error: [the phase after a finished one](../bugs/open/F8-the-next-phase-may-pass-for-more-epochs.md), and [a replacement among equal phases](../bugs/open/GS8-a-replacement-that-leaves-an-equal-phase-out.md).
