# When two hosts died together, the second spare could wait another `--host-timeout`

Status: fixed

**How it showed.** `a_run_is_lost_once_spares_have_the_places_of_all_copies_of_a_shard` failed once the launchers' greetings had changed the
simulation's random draws. With 1,500 seeds, 128 took over 58 s.

**Cause.** A spare that first stood for one place, and then won another, kept its votes for the first until their leases ran out.

**Fix.** A vote for a host that has a place is void. 9 of the 1,500 seeds still take over 58 s, and the slowest 73 s. The
simulation loses a tenth of all datagrams, and that election needs every live host's vote.

**Test.** That test, unchanged, and `a_vote_for_a_spare_that_has_won_another_place_is_free_again`, in `crates/cli/src/run/gossip/tests.rs`.

**Cost.** None known.

**Attempts to break it.** An independent check ran the 1,500 seeds again, and found 9 slow ones too. With no claim or vote lost, the slowest took 40
s. So they are runs of lost datagrams, each of which costs a new claim 2.5 s later. The test has fixed seeds and no clock, so it can't fail by chance.
