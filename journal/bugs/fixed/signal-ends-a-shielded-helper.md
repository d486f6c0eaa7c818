# A signal that a rank handled ended its helper, if a script had started the rank

Status: fixed

**How it showed.** A rank started a helper in a session of its own, to keep signals from it, and used it to save its model after SIGTERM. Under
`sh -c 'python train.py; true'` the helper was ended, and the saved file was empty.

**Cause.** It came with [the fix for ranks that leave their process group](rank-in-its-own-group-outlives-the-launcher.md). The signal ended the
script, so the launcher sent it to every descendant in another group.

**Fix.** It skips a process that has a live ancestor in another group which handles the signal. That one may pass it on, or not. Shells don't count.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_helper_that_a_rank_shields_from_signals_is_spared_under_a_script_too`.

**Cost.** A program that handles the signal under a script must pass it on to a rank that it has put in another group, as it must without the script.

**Attempts to break it.** An independent check found that a first form let a rank outlive its launcher under a script with a trap for `EXIT`, for which
bash handles the signal. Hence the rule for shells, and `test_a_script_that_cleans_up_as_it_exits_does_not_shield_its_rank`.
Another check ran bash and dash, alone and nested, and found that [a shell whose file was replaced](an-upgraded-shell-shields-its-rank.md) still shielded its rank. So did [a copy of bash under another name](shells-are-told-by-their-names.md).
And since shells don't count, an inner script that traps the signal can't shield a helper, and a rank to which it passes the signal on gets it twice. Those are [open](../open/inner-script-doubles-a-signal.md).
