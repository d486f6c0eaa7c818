# A launch without `--restart` made its host forget which earlier launches to stay out of

Status: fixed

**How it showed.** An independent check saw it by reading [the fix that made that list](a-repaired-second-launch-joins-the-first.md), and then found the list empty in the launcher's note. A later launch with `--restart` could so have joined the first launch's job. That last step was not run.

**Cause.** The list was kept with the launcher's gossip, which it has only with `--restart`.

**Fix.** A launcher without gossip hands on the list that it found.

**Test.** `test_a_launch_without_restarts_hands_on_which_launches_to_stay_out_of` in `tests/test_two_launches.py`.

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check, which found nothing.
