# A rank in a process group of its own outlives a launcher that is killed

Status: open

**How it showed.** A script started the rank under `setsid`, or under `timeout`, which also makes a group. The rank went on.

**Cause.** The launcher's signals, and the pipe that kills when the launcher dies, reach only the group of the launcher's child.

**Fix.** None yet. A pipe of the rank's own would also kill it when the launcher ends in order, perhaps during its last save. It would take a thread
or a process that watches. Use `timeout --foreground`, or `exec timeout`.

**Test.** `tests/test_launcher_limits.py`: `test_a_rank_in_a_process_group_of_its_own_dies_with_its_launcher`, which is expected to fail.

**Cost.** None.
