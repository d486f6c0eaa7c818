# A sum outside a body lacks absent replicas

Status: open

- **Found by** an independent check of the known issues.
- **Seen.** A framework's broadcast gave `None` for 0.3, with the source out.
- **Cause.** The first rank that was present stood in.
- **Fix so far.** The script's broadcast raises. A training step or a validation then waits for the rank.
- **Tests.** Its reproducer, and `test_a_sum_is_the_jobs_if_it_is_large_or_a_rank_dies_before_it`, which is expected to fail.
- **Cost, and what is left.** A hook ends there with a warning. A sum in a hook or between loops still covers only those present, with a warning.
- **What we tried.** Each way was written into a script of two replicas with restarts, in which one is killed just before a sum between loops.

  | the survivor | outcome |
  |---|---|
  | goes on, as today | 0.236 for 0.580, with the warning |
  | raises at a sum that lacks a rank | the job has lost its state |
  | first waits for the replacement, and the inputs are an evaluation's | 0.580, and an undisturbed run's weights |
  | the same, and the inputs are running totals | 3 for 6, with no warning |

- **Why no fix is possible.** In the last case the missing input was only in the process that died, so nobody can give the job's sum. Its replacement makes the same call as in the case before, so the library can't tell which it may trust.
  Nor can a call wait by itself. A replacement joins only in an attempt, whose heal or save would take whatever weights the script has swapped in, and a shard that is behind evaluates on stand-ins. `record` waits where the state is known, and is the remedy.
  A refusal of every such sum in a healthy run would break the documented sum of a total and a count, which is right among fewer. To raise in a hook would skip every later save for as long as a replica is out.
