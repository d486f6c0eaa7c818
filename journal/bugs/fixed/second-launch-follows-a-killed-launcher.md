# A second launch was summed with the first if the first one's launcher had been killed on that host, or was a plain job's spare

Status: fixed

**How it showed.** The launcher on host 1 was killed, and the same shell launched again with another value in a variable. Host 0 summed its 1 with
the new launch's 100. So it did when the second launch followed the spare of a plain job, and then took a stopped host's place in the first.

**Cause.** [The note that keeps such a launch out](second-launch-replaces-a-failed-host.md) was written only as a launcher exited, and a spare
wrote it only in a transactional job. A repair whose ranks never got in also replaced it by one that named no run.

**Fix.** A launcher writes its note before it starts a rank. The note names its folder, where each rank records its run as it joins, and which a killed
launcher leaves behind. The note also holds the one before it, which stands if this launch never joins. A spare counts as part of the job once it has
heard of the launchers of all places.

**Test.** `tests/test_two_launches.py`: `test_a_second_launch_stays_out_of_a_first_whose_launcher_was_killed` and
`test_a_spare_of_a_plain_job_knows_the_next_launch_from_its_own`.

**Cost.** A repair from the same shell with other variables now needs `DRIFTSUM_JOB` in these cases too. A launcher that is killed leaves no usable
note if its folder is removed, or if the note has been cleared away for being a week old.

**Attempts to break it.** An independent check killed launchers and spares in several orders, with changed launches and repairs between, and those held.
But in a first form any other launcher counted, so two spares that were held back replaced their notes, and were summed with the first job at their next
start. Hence "all places", and `test_spares_that_are_held_back_do_not_take_each_other_for_their_job`.
Another check relaunched one, two and three spares twice each, beside a job on two hosts. The first two held. Three are a majority, and [were summed with the first job](a-repaired-second-launch-joins-the-first.md).
