# With `--restart-job`, a spare that takes a place after all ranks have closed may have the job trained again

Status: open

**How it showed.** An independent check attacked [the fix for an idle spare](bug-spare-has-a-closed-job-trained-again.md), with four hosts and a spare. All ranks closed. One host died during the final save, and the other ranks exited with an error.
In 24 such runs the job was trained again from 0 three times. Seven more times the spare began a new run that some hosts had already left, and launchers still waited when the check ended them, after 30 or 70 s. Before that fix, it was two and one in nine runs. This breaks P123.

**Cause.** The spare takes the dead host's place. Its rank meets the restarted ones, and all get `StateLost`. The spare now has ranks, so it may declare the run lost, but it doesn't know that the others had closed. It does so if its rank's exit is noticed first.

**Fix.** None tried. Launchers could gossip that their ranks have closed.

**Test.** `still_open_a_spare_in_a_dead_hosts_place_starts_a_run_again_whose_ranks_had_all_closed` in `crates/cli/src/run/gossip/tests.rs`.
