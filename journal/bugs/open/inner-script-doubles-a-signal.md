# Under a script within a script that passes a signal on, a rank gets it twice

Status: open

**How it showed.** An independent check put a rank in another process group, under an inner script that traps SIGTERM and passes it on. The rank got the launcher's signal too. Nor can such a script shield a helper, and one whose shell has an unusual name shields its rank whether or not it passes the signal on.

**Cause.** [A shell's handlers don't count](../fixed/signal-ends-a-shielded-helper.md), since the launcher can't see what its traps do.

**Fix.** We built one, and dropped it. A shell then counted as handling the signal, unless it had [bash's trap for `EXIT`](../fixed/shells-are-told-by-their-names.md). That passed this bug's test. But under a script whose trap for SIGTERM only cleans up, which is the
commoner kind, the rank then got no signal and outlived its launcher: `test_a_script_that_traps_the_signal_only_to_clean_up_does_not_shield_its_rank` failed. The two scripts differ only in what the trap does last, which may be after the launcher has gone.
A second signal is the lesser harm. Start the rank with `exec`, or leave it in its script's group.

**Test.** `tests/launcher/test_verdicts.py`: `test_a_rank_gets_no_signal_but_the_one_that_an_inner_script_passes_on`, which is expected to fail.

**Cost.** None.
