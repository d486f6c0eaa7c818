# 30,000 open tags freeze the agent

Status: fixed

**Found by** an independent check of the data path.

**How it shows.** Rank 1 posts 30,000 receives with a tag each, which is under half of the documented limit. Then all ranks make sums, and rank 0 sends the messages. There is no fault, so all of that must complete, and nobody may be dropped (P94, P34). --control: the same messages on 10 tags.

**Cause.** Each scan for stragglers walked all groups' arrivals once for each group. So it took quadratic time, and was due again as soon as it ended.

**Fix.** A group prunes only its own range of the map.

**Test.** `tests/reproducers/datapath/many_open_tags_freeze_the_agent.py`.

**Cost.** None.
