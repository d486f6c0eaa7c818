# Hosts that are killed just before they close stop the rest

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** Three of five hosts have done their work, and are killed before they close. A group of the other two stalls. P125.

**Cause.** The first death begins a view change, and the others take its quorum. [That is just what a crash looks like](../fixed/unannounced-finish-stops-the-rest.md).

**Test.** `tests/reproducers/known/unannounced_finish_stops_the_rest.py`, expected to fail.
