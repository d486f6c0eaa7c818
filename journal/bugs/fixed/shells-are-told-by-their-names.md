# Under a copy of bash with another name, a rank missed its launcher's signal

Status: fixed

**How it showed.** An independent check put a rank in another process group, under an inner script, and sent the launcher SIGTERM. If the script had a trap for `EXIT` and ran in a copy of bash under another name, the rank outlived the launcher.

**Cause.** The launcher [spares what is below a process that handles the signal, unless that is a shell](signal-ends-a-shielded-helper.md). It knew shells only by name.

**Fix.** It also knows bash by the signals that it handles for such a trap: SIGILL, SIGTRAP, SIGSYS, SIGXCPU and SIGVTALRM, but neither SIGURG nor SIGPROF. A program in Go, or one that handles every signal, has those two as well.
The same check found that [a script which passes the signal on doubles it](../open/inner-script-doubles-a-signal.md), which is open.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_shell_under_another_name_does_not_shield_its_rank`. `test_a_program_that_handles_every_signal_is_not_taken_for_a_shell` guards the other side.

**Cost.** A program that handles just such a set of signals no longer shields its helpers. We know of none but bash.

**Attempts to break it.** An independent check ran copies of bash and dash with a trap for `EXIT` in eight ways: with other traps, an ignored SIGXCPU, `nohup` and `--posix`. The rank got the signal once in each.
Under a copy of bash with a trap for SIGTERM alone it got none, which [is known](../open/inner-script-doubles-a-signal.md).
