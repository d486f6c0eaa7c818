# A replacement trains with the body of a loop that an exception from `on_commit` has ended

Status: fixed

**How it showed.** In an independent check, all ranks stopped early by raising in `on_commit`, and went on to a second loop with another loss. A replacement trained with the first loop's body, and the job ended with other weights, with no error.

**Cause.** [Only an exception from the body was counted](a-failed-run-looks-like-a-second-try.md). One from `on_commit` comes out of the loop's own generator, and left no trace in the state.

**Fix.** It is now treated as one from the body of `run`: a replacement passes the loop, or raises a copy. That holds for a `for` loop too, since the generator sees this exception.

**Test.** `test_a_replacement_follows_the_job_out_of_a_loop_that_on_commit_has_ended` in `tests/test_replica_early_exits.py`. Both cases failed without the fix.

**Cost.** A replacement now runs the handler of such an exception too, and [fails if that needs a variable which only the job has set](a-replacement-fails-in-a-handler.md). Such an exception aborts no attempt. So if it is one rank's own, it passes for the job's until the next comparison, and a rank that this one heals meanwhile takes the same way.

**Attempts to break it.** An independent check let one rank alone raise in `on_commit` and try again, from another line or from the same one in two phases. The other rank was replaced in the next iteration, or three later. Another script read from `Batches`, left one loop by `break` and the next from `on_commit`, and had a rank replaced in the third. All ended with the bits of an undisturbed run. It didn't try a rank whose own error leads it to another body.
