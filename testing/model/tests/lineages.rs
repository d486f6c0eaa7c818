//! The rules for electors and lineages hold, and each of them is needed.

use driftsum_model::lineages::{Job, Mutant, Violation};
use stateright::{Checker, Model};

fn job(hosts: usize, places: u8, max_missing: u8) -> Job {
    Job { hosts, lines: hosts, places, max_missing, mutant: None }
}

fn explore(job: Job) -> Option<Violation> {
    let began = std::time::Instant::now();
    let checker = job.checker().spawn_bfs().join();
    let path = checker.discovery(job.properties()[0].name);
    let violation = path.as_ref().and_then(|it| it.last_state().violation);
    let turns = Vec::from_iter(path.into_iter().flat_map(|it| it.into_actions()).map(|it| it.0));
    let (states, time) = (checker.unique_state_count(), began.elapsed());
    println!("{job:?}: {states} states in {time:.1?}; {violation:?} {turns:?}");
    violation
}

fn explore_every_layout(hosts: usize) {
    for places in 1..=hosts as u8 {
        for max_missing in 0..places {
            assert_eq!(explore(job(hosts, places, max_missing)), None);
        }
    }
}

#[test]
fn the_rules_hold_in_every_layout_of_up_to_four_hosts() {
    (2..=4).for_each(explore_every_layout);
}

#[test]
fn the_rules_hold_beside_a_second_hostfile() {
    assert_eq!(explore(Job { lines: 3, ..job(5, 3, 1) }), None);
}

#[test]
#[ignore = "takes minutes"]
fn the_rules_hold_in_every_layout_of_five_hosts() {
    explore_every_layout(5);
}

#[test]
fn each_rule_is_needed() {
    use {Mutant::*, Violation::*};
    for (mutant, job, violation) in [
        (SeatsAreElectors, job(5, 3, 1), IsWronglySure),
        (BootsExcuse, job(5, 3, 1), IsWronglySure),
        (DoubtIsIgnored, job(3, 3, 1), IsWronglySure),
        (MajorityIsEnough, job(3, 2, 0), IsWronglySure),
        (AnyViewRetires, job(3, 3, 2), TwoRunsCommit),
        (CountIgnoresClosed, job(6, 6, 3), TwoRunsCommit),
        (NumbersDecide, job(4, 4, 1), OlderRunWins),
        (HostfilesMix, Job { lines: 3, ..job(5, 3, 1) }, TwoRunsCommit),
        (GossipExcuses, job(4, 4, 2), TwoRunsCommit),
    ] {
        assert_eq!(explore(Job { mutant: Some((mutant, violation)), ..job }), Some(violation));
    }
}
