# Keeping the last copy

## The problem

Independent checks found a dozen ways to lose a state that no fault had harmed. In each, a timer or a live agent stood in for proof that another copy would last.
Our own checks had missed them, because their programs catch every timeout and wait again, which the manual's loop does not.

## The rule

A rank that holds a state is ended only with a **receipt**: its shard on the disk, a later commit, or the word of a rank that stays, has the state, and waits in this very pause.

| what would end it | where the rule is | without a receipt |
|---|---|---|
| a timeout | `client/overdue.rs` | it saves, or else waits on and says so |
| a drain | `node/farewell.rs` | refused |
| SIGTERM | the same | held, while a save can still come |
| an attempt's timeout, raised under another launcher | `session/last_copy.rs` | it saves first |

## Options, and what failed

- **Catch timeouts in `Replica` and the adapters.** That leaves out the plain API, C and Rust, and is the same rule five times. It is in the client instead.
- **Abort at each timeout.** Without a folder that gains nothing, and a sum that is merely slower than `timeout` would never end. A rank leaves its attempt only in order to save.
- **Hold every timeout until the shard is on the disk.** That was the first version. A test showed a rank waiting needlessly, whose replica was out while the job trained on. Hence the notice `Passed`.
  It did not help that test: a host with no present rank hears of later commits only with the next view. Until then its ranks save, or wait.
- **Always save at a notice,** and ask nobody. It needs no message, but pauses thousands of ranks for a save whenever one host leaves, and a hung disk then stalls a job that has 63 other copies.
- **Call any rank busy that is outside an attempt.** A new agent can't tell an evaluation from a body that hangs, and held SIGTERM for good in an existing test. Now only a commit that this agent has announced makes a rank busy.
  So an agent's death and then SIGTERM, both within one evaluation, can still end that evaluation.
- **Exit with 0 if all ranks finish while SIGTERM is held.** It was written, and taken out. Outside Slurm the launcher can't know that its ranks have not had the signal too, and a handler's early exit would pass for the job's end.
  It is back for ranks that say that they have had none (OP7).
- **Count each rank's copy by itself.** With another library inside, a replica ends with any of its ranks, so it is one unit, both as it leaves and as an heir (OP1, OP2).
- **Order a shard's writers by a timer in the agents.** No time fits every disk. Only the folder shows progress.
- **Save after the loader's error,** instead of keeping its workers alive. PyTorch raises that error from a signal's handler, so it may tear an update. Ignoring SIGTERM in workers outright would hang the rank's exit, which ends them by that signal.
- **Measure a stop by how late a poll returns.** That misses a stop during a copy or a computation. The sweeper's thread ticks anyway, so a gap between readings of the clock serves all cases.
- **Save after any exception, and at the exit.** It was landed, and undone (Z1, Z2, Z3, Z6). We had taken a whole state for a good one. But a program often raises because its state is bad, and may change it after its loop.
  A vote among the failing ranks would not catch a NaN that all share. A CRC at each commit would catch an export, but costs a pass over the state in every step. Going back to a checkpoint costs only time.
- **Write at each commit after a notice,** so that any end is safe. A script that counts its steps after the block would resume with a count that is one short. So the commit only gives a CRC, and the end saves if that still fits (B7).

## When a state is whole

With the plain API only `update` and `load` change it, and a rank gives it up if either raises. So it may be saved in any wait. But `save` may overwrite what `update` reads: see [saving in a vote](saving-in-a-vote.md).
A `Replica`'s script may change it between iterations, and in an `except` clause. So that saves at an entry or in a vote.
A C program may have freed its state before it closes, so its `save` is not called then.

## What is left

- An error of the program's own saves nothing: see [which state is saved](which-state-is-saved.md).
- With the plain API, a state that the program changes after its loop is still saved by `close()` if SIGTERM follows the last commit, or in a later call that waits for a silent host or outlasts `timeout`.
- A host whose rank hangs can't be drained (Z7). The rule for unfit hosts should serve, but the simulator draws drains, so its cases and mutations must be checked with it.
- With no folder, a holder waits for ever for a rank that its launcher has given up (Z8). No message tells it of that, and raising at every timeout would bring K4 back.
- With no folder, a rank that fails does not stay as a donor. If all fail alike, each would wait for another to be replaced, so they need an order that the agents agree on.
- With no folder, a rank whose job has finished out of its reach waits until its launcher is ended. Refused connections look the same as hosts that have rebooted and will be launched again, and it then has the last copy.
- Stalls with ranks that catch no timeout are tested on real processes only. The simulator's ranks wait again by themselves.
