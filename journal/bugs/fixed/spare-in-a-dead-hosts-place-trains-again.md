# With `--restart-job`, a spare that takes a place after all ranks have closed may have the job trained again

Status: fixed

**How it showed.** An independent check attacked [the fix for an idle spare](spare-has-a-closed-job-trained-again.md), with four hosts and a spare. All ranks closed. One host died during the final save, and the other ranks exited with an error.
In 24 such runs the job was trained again from 0 three times. Seven more times the spare began a new run that some hosts had already left, and launchers still waited when the check ended them, after 30 or 70 s. Before that fix, it was two and one in nine runs. This breaks P123.

**Cause.** The spare takes the dead host's place. Its rank meets the restarted ones, and all get `StateLost`. The spare now has ranks, so it may declare the run lost, but it doesn't know that the others had closed. It does so if its rank's exit is noticed first.

**Fix.** Launchers gossip whether their ranks have closed. A spare inherits that with the place, until one of its own ranks sees a commit. A launcher whose ranks were never in the run also goes by
the word of the other places' hosts. Ranks that close after their launcher was asked to stop don't count, since they were only drained.

A close is known only once the rank's process has exited and its launcher has said so. If every host dies before that, or is given a new launcher, the job starts again as after any other loss.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_spare_that_replaces_a_host_whose_ranks_had_closed_does_not_train_again`, and the one after it for drained ranks. `crates/cli/src/run/gossip/tests.rs`:
`spares_do_not_start_a_run_again_whose_hosts_died_after_closing`, and the one after it for a job that goes on.

**Cost.** A higher wire version. To make room in the datagram, a launcher's id has 28 bits, and no longer 32. That keeps datagrams at their size. (Beyond the documented 4,096 hosts they may not fit, as before.)

**Attempts to break it.** The check that found this ran its 24 cases again. None began a second run, and all launchers ended. A job that was lost after an early finish still started again.
