# Under a script within a script, a rank may miss its launcher's signal, or get it twice

Status: open

**How it showed.** An independent check put a rank in another process group, under an inner script, and sent the launcher SIGTERM. If the script had a trap for `EXIT` and ran in a copy of bash under another name, the rank outlived the launcher.
If it ran in bash and passed the signal on, the rank got the launcher's too.

**Cause.** The launcher [spares what is below a process that handles the signal, unless that is a shell](bug-signal-ends-a-shielded-helper.md). It knows shells by name, and can't see which traps they have: bash handles SIGTERM for either.

**Fix.** None was built. A shell might be known by the many other signals that it handles, but every program in Go handles those too. Start the rank with `exec`, or leave it in its script's group.

**Test.** `test_a_shell_under_another_name_does_not_shield_its_rank` and `test_a_rank_gets_no_signal_but_the_one_that_an_inner_script_passes_on` in `tests/test_launcher_verdicts.py`, which are expected to fail.

**Cost.** None known.
