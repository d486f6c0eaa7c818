# In a job with very many groups, the first crash wedged every host for good

Status: fixed

**How it showed.** Six hosts each had 4,000 groups with long names. After one crash no view followed, and lanes broke again and again. By arithmetic,
about 140,000 groups of the usual size would do the same.

**Cause.** A view change names every group that the job uses, twice, in one packet, and a packet has at most 16 MiB. A whole view grows likewise.

**Fix.** A membership message of over 1 MiB goes in pieces, one at a time, and only the newest such message waits for its turn (`node/pieces.rs`).
That alone was not enough: each proposer was passed over before its proposal had gone round. So a proposer's turn now grows with the reports. A view
change may gather 1 GiB of them, and not 64 MiB.

**Test.** `test_a_view_change_may_name_more_groups_than_fit_in_a_packet` in `tests/test_stalls.py`.

**Cost.** A new message on the wire. Such a change is slow: that case now takes 7 s. Nothing above 20 MB of reports has been run, and a job with over
1 GiB, about four million groups, would still stop at its first crash.

**Attempts to break it.** On real processes with 6 MB of reports, an independent check killed a host, and 80 ms later killed a second and paused a third
for 7 s. The job went on, and took both back. Forged and repeated pieces were considered by reading only: no panic was found, and a peer can make a host
hold only what it sends. [The limit of 1 GiB](../open/too-many-groups-stop-a-view-change.md) comes sooner with large groups.
