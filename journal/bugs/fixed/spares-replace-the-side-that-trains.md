# A network split can lose the state if the job has spare hosts

Status: fixed

**How it showed.** An independent check split five working hosts and two spares at random, for up to 10 s, with a `--host-timeout` of 5 s. Nothing was killed. Four times in 40 splits the job lost its state, and
`--restart-job` began it again. Each time three working hosts were on one side, and the other two with both spares on the other. Not every such split does that, since it takes a race.
Two working hosts and a spare lost the state too, when one of the two was cut off for 10 s. No sum was wrong. This breaks P36, P60 and P99.

**Cause.** Launchers count a majority among all hosts, and agents among the working ones. So the three train on, while the other four give two of their places to the spares, though no agent can admit those.
When the split heals, two healthy hosts learn that their places are taken, and kill their ranks and agents. Unless the other side's agents are back in the view by then, that is the quorum.

**Fix.** A spare that wins while it doesn't hear most of the working hosts, with most of the ranks, has its place *on trial*. The trial is passed once one of its ranks is in the job, or a new run begins. Until
then, any launcher that learns of the title while it still hears the previous host gives the place back, in a higher term, before it acts on the news. So that host's side kills nothing.
The agents agree: they replace no host that reports in the view change and has a member.

A first draft let a paused host give its place back to itself from the old datagrams in its socket, which unseated a spare that worked by then.
`test_a_run_starts_again_on_spares_if_every_copy_was_on_hosts_that_fell_silent` caught that. A passed trial now outranks a place that was given back.

Also, a shard whose hosts spares have replaced no longer counts as lost while most working hosts are silent. The smaller side would start the job again while the larger one trains.

Refusing such a spare its votes would be simpler. But a launcher can be killed while its agent lives on, and then the agents do admit a spare, even in a job of two hosts.

[Some splits still look like a lost job](a-split-that-looks-like-a-lost-job.md).

**Test.** `a_side_without_the_agents_quorum_gives_back_the_places_that_its_spares_took` in `crates/cli/src/run/gossip/tests.rs`. The four after it check when a spare keeps its place.

**Cost.** If most working hosts lose power at once, and with them every copy of a shard, the job starts again after the ranks' `timeout`, 10 minutes by default, and no longer after 30 s. Hosts that refuse
connections are noticed as soon as before. The wire's version rose.

**Attempts to break it.** The check that found this reran its five failed runs, and all passed. So did 160 more splits of the harmful shape, on real launchers: with `max_missing` 0, in three parts, flapping, healed in stages, with one side paused,
and with a launcher killed meanwhile. So did 88 pairs of other faults. A job that lost two of its three working hosts still started again on spares. Plain jobs and Gloo inside replicas were not tried.
[A job that finishes during the split](a-job-that-finishes-during-a-split-runs-again.md) is trained again, as it was before.
A later check tried a plain job. There [no trial was ever passed](a-plain-jobs-spare-stays-on-trial.md), which is now fixed.
