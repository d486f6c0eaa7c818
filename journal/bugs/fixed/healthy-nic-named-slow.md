# A healthy NIC was named slow when most of its neighbours' NICs were

Status: fixed

**How it showed.** In 2 of 64 simulated jobs with moving slow NICs, the log and the status named a healthy one. Both jobs were sharded, in groups of four hosts.

**Cause.** [Neighbours vote](../../design/naming-a-slow-nic.md#who-votes) on a NIC, and a majority decided. Two of three neighbours had just turned slow on the same rail.
A slow neighbour abstains, but only once its own reports show that it is slow, and by then the vote was over.

**Fix.** A slow NIC delays the frames for every neighbour. So an accusation may now overrule only fewer than a quarter of the voters: with up to four, none.
Of 320 such jobs, none then named a healthy NIC or path.

**Test.** `a_nic_is_not_blamed_when_two_of_its_three_neighbours_are_slow`, in `testing/sim/src/speed/naming.rs`.

**Cost.** Naming takes a little more evidence. In the 64 jobs, where each fault lasts three steps, 350 slow NICs were named in time instead of 354. Routing does not use these names.
A host with a single neighbour, or with none that is healthy on that rail, still can't tell which end is slow.

**Attempts to break it.** An independent check only read the fix and ran its test, and found nothing.
