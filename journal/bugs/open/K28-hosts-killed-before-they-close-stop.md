# Hosts that are killed just before they close stop the rest

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** Three of five hosts have done their work, and are killed before they close. A group of the other two stalls. P125.

**Cause.** The first death begins a view change, and the others take its quorum. [That is just what a crash looks like](../fixed/unannounced-finish-stops-the-rest.md).

**Why no fix is possible.** The two hosts have reported to that view change, so they may not complete a step in the old view: the other three, if only cut off, could choose a view that cuts that step out. And two of five can't choose one. A reset is no proof of a death, since a firewall sends the same.

**Test.** `tests/reproducers/known/unannounced_finish_stops_the_rest.py`, expected to fail.
