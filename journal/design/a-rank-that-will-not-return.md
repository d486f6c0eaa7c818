# A rank that will not return

With `max_missing=0` a step waits for a dead rank's replacement, for up to `timeout`. Under `dist.init_process_group("driftsum")` no
replacement can enter, so an exception on one of two torchrun nodes hung the other for 10 minutes. So did a rank that ran out of
batches and exited with 0, in any job. Gloo ends in 3 s. This was found by trying both as a new user would.

A step should fail as soon as it is known to need a rank that has left for good: one that closed, or that died in a job whose
`replacements` setting is off.

## How the other hosts learn of it

| option | outcome |
|---|---|
| Fail every step that lacks too many ranks, if `replacements` is off. | It doesn't cover `close()`, and blames a rank that is only late. |
| Record the reason in the view that drops the rank. | Slurm and containers kill the agent once its ranks have ended. The reason dies with it, and with two hosts no view can follow at all. |
| Gossip a set of ranks, and forget a rank when a view admits its successor. | Built first. A restarted rank is admitted only at its first call, so steps failed while it was there and about to call. |
| Gossip a count for each rank, which the host of a new process raises to refute it. | Chosen. It needs no view and no quorum, and merges by maximum. |

A departure alone fails nothing, because a rank may close while another host still waits for the step that it finished. The step fails
once a view has dropped the rank, which fixes its last step, or once so many hosts have gone that no view can follow.

## How the rank learns of it

A rank whose call has waited 100 ms probes its agent, which answers only if the step is hopeless. So the agent keeps no state about
who has been told. The call stays bound, exactly as after a timeout, so none of this can change a result.

## Figures

Seconds from the call to the error, on the slowest rank, worst of three runs, one rank a host, on a busy 32-core machine. Before, each
of these took `timeout`.

| hosts | closed | closed, agent killed | killed | killed with its agent |
|---|---|---|---|---|
| 2 | 0.30 | 0.11 | 0.10 | 0.11 |
| 9 | 0.31 | 0.21 | 0.11 | 0.10 |
| 25 | 0.31 | 0.10 | 0.11 | 0.11 |

A closed rank takes longest, since its host drops it only on hearing that a step needs it. A host that vanishes without resetting its
connections is silent and not dead, so steps still wait for it.
