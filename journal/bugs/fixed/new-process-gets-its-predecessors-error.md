# A restarted rank was told of a departure that was meant for its predecessor

Status: fixed

**How it showed.** Two simulator seeds. A new process got `TooManyMissing` as it entered, closed, and so used up its restarts.

**Cause.** The error went to any process of a rank that the view called current, though the view still described the old process.

**Fix.** Only a member gets it, so a new process is first let in. The seeds that showed it pass.

**Test.** `test_a_restarted_rank_is_not_told_what_was_meant_for_its_predecessor` in `tests/test_departures.py`.

**Cost.** None known.

**Attempts to break it.** None aimed at this fix. An independent check ran 37,500 fresh seeds across all families of the simulator, and none failed.
