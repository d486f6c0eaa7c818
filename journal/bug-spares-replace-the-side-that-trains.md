# A network split can lose the state if the job has spare hosts

Status: open

**How it showed.** An independent check split five working hosts and two spares at random, for up to 10 s, with a `--host-timeout` of 5 s. Nothing was killed. Four times in 40 splits the job lost its state, and
`--restart-job` began it again. Each time three working hosts were on one side, and the other two with both spares on the other. Not every such split does that, since it takes a race.
Two working hosts and a spare lost the state too, when one of the two was cut off for 10 s. No sum was wrong. This breaks P36, P60 and P99.

**Cause.** Launchers count a majority among all hosts, and agents among the working ones. So the three train on, while the other four give two of their places to the spares, though no agent can admit those.
When the split heals, two healthy hosts learn that their places are taken, and kill their ranks and agents. Unless the other side's agents are back in the view by then, that is the quorum.

**Fix.** None tried. A spare should not take a place that the agents on its side can't give it, or should give it back.

**Test.** `still_open_spares_take_places_from_the_side_of_a_split_that_trains_on` in `crates/cli/src/run/gossip/tests.rs` passes for as long as the places are taken.
