//! The rules for offers, formations and spares hold, and each of them is needed.

use driftsum_model::runs::{Job, Mutant, OUTLIVES_A_HOST, Violation};
use stateright::{Checker, HasDiscoveries, Model};

const fn job(hosts: (u8, u8), shards: u8, max_missing: u8, views: u8, faults: u8) -> Job {
    Job { places: hosts.0, spares: hosts.1, shards, max_missing, views, faults, mutant: None }
}

/// Two hosts can either go on with one replica or replace a silent host, but not both.
const PAIR_THAT_GOES_ON: Job = job((2, 1), 1, 1, 4, 3);
const PAIR_WITH_THREE_SPARES: Job = job((2, 3), 1, 0, 3, 2);
const THREE: Job = job((3, 0), 1, 1, 3, 2);
const THREE_WITH_SPARES: Job = job((3, 2), 1, 0, 3, 1);
const THREE_THAT_MAY_LACK_TWO: Job = job((3, 2), 1, 2, 3, 1);

/// Returns the first violation, and whether a run was seen to outlive a host.
fn explore(job: Job) -> (Option<Violation>, bool) {
    let checker = job.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let path = checker.discovery(job.properties()[0].name);
    let violation = path.as_ref().and_then(|it| it.last_state().violation);
    let turns = Vec::from_iter(path.into_iter().flat_map(|it| it.into_actions()).map(|it| it.0));
    println!("{job:?}: {} states; {violation:?} {turns:?}", checker.unique_state_count());
    (violation, checker.discovery(OUTLIVES_A_HOST).is_some())
}

#[test]
fn the_rules_hold_and_a_run_may_outlive_a_host() {
    for job in [PAIR_WITH_THREE_SPARES, job((2, 1), 1, 0, 4, 3), THREE, THREE_WITH_SPARES] {
        assert_eq!(explore(job), (None, true));
    }
}

#[test]
fn the_rules_hold_where_a_dead_host_must_be_waited_for() {
    for job in [PAIR_THAT_GOES_ON, job((2, 1), 2, 0, 4, 2)] {
        assert_eq!(explore(job), (None, false));
    }
}

#[test]
fn the_rules_hold_for_two_sharded_replicas() {
    assert_eq!(explore(job((4, 0), 2, 2, 3, 1)).0, None);
}

#[test]
#[ignore = "takes 4 minutes, for 41 million states"]
fn the_rules_hold_in_larger_jobs() {
    for job in [job((3, 1), 1, 1, 3, 2), THREE_THAT_MAY_LACK_TWO, job((4, 1), 2, 2, 2, 2)] {
        assert_eq!(explore(job).0, None);
    }
}

#[test]
fn each_rule_is_needed() {
    use {Mutant::*, Violation::*};
    for (mutant, job, violation) in [
        (MajorityOfTheHostfileDecides, PAIR_THAT_GOES_ON, TwoRunsCommit),
        (OnlyCountsWhoCouldCommit, THREE_WITH_SPARES, TwoRunsCommit),
        (OnlyCountsWhoCouldChangeAView, PAIR_THAT_GOES_ON, TwoRunsCommit),
        (OldRunIsNotLeft, THREE_THAT_MAY_LACK_TWO, TwoRunsCommit),
        (ResetsProveDeath, PAIR_WITH_THREE_SPARES, GoesBackWhileTheStateLives),
        (FormationIgnoresMemory, PAIR_THAT_GOES_ON, GoesBackWhileTheStateLives),
        (FormationIgnoresVotes, PAIR_THAT_GOES_ON, GoesBackWhileTheStateLives),
        (BootedHostsAreTrusted, PAIR_WITH_THREE_SPARES, GoesBackWhileTheStateLives),
        (StateGoesWithThePlace, THREE, LiveStateIsDropped),
        (VoteCanBeFreed, PAIR_THAT_GOES_ON, LiveStateIsDropped),
    ] {
        assert_eq!(explore(Job { mutant: Some(mutant), ..job }).0, Some(violation));
    }
}
