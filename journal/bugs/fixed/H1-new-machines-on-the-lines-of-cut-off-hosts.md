# New machines on the lines of cut-off hosts made a second job

Found by an independent review of the rules for forming a run.

**How it showed.** Two of three hosts were cut off, and trained on. Two new machines were launched on their lines. Both sides committed 300 iterations.

**Cause.** A new launcher on a seat proves the last one's death only on the same machine, and the hostfile's digest had no names.

**Fix.** The digest has the names. One name that is moved to a new machine, or `--host-index` on another machine, is still believed.

**Test.** `test_new_machines_on_the_lines_of_silent_hosts_are_refused` in tests/launcher/test_one_history.py.

**Cost.** A replacement needs its host's name, or a spare's line.
