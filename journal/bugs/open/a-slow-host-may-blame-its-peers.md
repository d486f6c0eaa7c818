# A host whose NICs are all slow may put its time down to peers

Status: open

**Found by** `test_a_slow_host_waits_for_its_links_and_the_others_for_it` in `tests/operator/test_timeline.py`, which failed in 2 of 23 runs. It is unchanged, so CI can fail on it.

**How it shows.** In the one failure whose output was kept, the slow host's record had 2.9 s for its links and 3.8 s for peers. Only the timeline's words are wrong.

**Cause,** by reading. The record blames a host's own links only while most of its neighbours have frames queued. If the last bytes of a step go to one or two owners, it blames those.

**To try.** Go on blaming the links for as long as the host moves bytes as fast as it did while most queues were busy.
