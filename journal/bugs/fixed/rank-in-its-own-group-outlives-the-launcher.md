# A rank in a process group of its own outlived its launcher

Status: fixed

**How it showed.** A script started the rank under `setsid`, or under `timeout`, which also makes a group. The launcher was killed, or ended by
SIGTERM, and the rank went on.

**Cause.** The launcher's signals, and the pipe that kills when the launcher dies, reach only the group of the launcher's child.

**Fix.** Each child gets its own value in `DRIFTSUM_LIFELINE`, which all its descendants inherit but the agent. If a signal from the launcher ends the
child, the launcher sends it to those in other groups too. If the launcher is killed, a watchdog process sees its pipe close, and kills them. What a rank
has left running when it exits by itself still goes on.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_rank_that_has_left_its_process_group_ends_with_its_launcher`.

**Cost.** One idle process for each launcher. A daemon that a rank has started now ends in those cases too, unless it drops the variable. Out of reach
are a rank outside the group whose script has cleared its environment, or runs it as another user or through a container's daemon; and any such rank
if the watchdog is killed with the launcher.

**Attempts to break it.** An independent check killed a launcher whose rank ran another launcher under `timeout`, beside a second job. The inner rank
ended, and the second job did not. A launcher as process 1 of a PID namespace ended as usual. [A helper that a rank had shielded from
signals](signal-ends-a-shielded-helper.md) was ended, which is fixed. By reading only: the variable's value is random, so no stranger has it, unless a
rank hands its environment to a service such as `sbatch`, whose job then runs on this host as this user. A `tmux` server that a rank starts is a
descendant, and ends with all its windows. A process number would have to be reused between one search of `/proc` and the kill.
