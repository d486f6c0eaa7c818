# Groups and tags were never freed, and the 16,384th ejected its rank

Status: fixed

**How it showed.** A program with a new tag for each message was ejected as a broken client, and so was any other rank of its host that then made a
group. With the fix, all ranks stay.

**Cause.** Hosts must forget a group's count of steps at the same point, and there was no such point.

**Fix.** Unused groups are forgotten at a view change, which a host asks for when it has many. See [freeing-groups](../../design/freeing-groups.md).

**Test.** `test_a_new_tag_for_every_message` and `test_groups_that_are_dropped_are_freed_and_the_rest_go_on` in `tests/test_stalls.py`.

**Cost.** A healthy job that makes many groups changes its view now and then. The `report.step` of a tag that was idle may start from 0 again.

**Attempts to break it.** An independent check used 22,500 tags, some of them again, in iterations with five kills: every message and the final state were right.
A run with new tags and groups under random pauses gave one rank all 24,000 tags and 9,600 sums right, and then a `Timeout` in a last receive, which the script had kept open from the start. That run took longer than its `timeout` of 60 s. The other ranks' results were not read.
