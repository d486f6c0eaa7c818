# A sum outside a body lacks absent replicas

Status: open

- **Found by** an independent check of the known issues.
- **Seen.** A framework's broadcast gave `None` for 0.3, with the source out.
- **Cause.** The first rank that was present stood in.
- **Fix so far.** The script's broadcast raises. A training step or a validation then waits for the rank.
- **Tests.** Its reproducer, and `test_a_sum_is_the_jobs_if_it_is_large_or_a_rank_dies_before_it`, which is expected to fail.
- **Cost, and what is left.** A hook ends there with a warning. A sum in a hook or between loops still covers only those present, with a warning.
- **Ways that were weighed, and not built.** To raise between loops ends all survivors at once, and loses the state. In a hook it would skip every later save for as long as a replica is out.
  To wait for the replacement gives the right sum only if its input follows from the state. A running total would be 0 there, with no warning, and a replacement that passes the call by would stall the job.
  A refusal of every such sum in a healthy run would break the documented sum of a total and a count, which is right among fewer.
