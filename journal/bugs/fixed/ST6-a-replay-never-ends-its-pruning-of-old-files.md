# A replay never ended its pruning of old files

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** A script removed its oldest file `while` there were too many. Its replacement hung there.

**Cause.** [GS10](GS10-a-replay-deletes-the-newest-checkpoint.md)'s fix left each of those removals out.

**Fix.** After ten removals of one path between two loops, the next takes effect. If the replay has made a file of that kind in that folder, it removes that one instead (`_replica/old_files.py`).

**Cost.** Such a loop prunes in a replay as it would in the job.

**Test.** Its reproducer, and `test_a_replay_gets_past_what_counts_on_a_removal` in `tests/replica/test_replays.py`.
