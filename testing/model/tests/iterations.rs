//! The explorations of transactional jobs. `testing/mutations/run` shows that they fail when a rule is weakened.

mod common;

use common::explore;
use driftsum_model::iterations::Kind::{self, *};
use driftsum_model::iterations::Scenario;
use driftsum_protocol::Rank;

const ALL: [Kind; 5] = [RankCrash, HostCrash, Silence, Lateness, Exception];

/// Two iterations, which may lack one replica, and one fault of any kind.
fn job(hosts: &[&[Rank]], replica_size: u32) -> Scenario {
    Scenario {
        hosts: hosts.iter().map(|ranks| ranks.to_vec()).collect(),
        replica_size,
        max_missing: replica_size,
        iterations: 2,
        faults: 1,
        kinds: ALL.into(),
        ..Scenario::default()
    }
}

fn three_replicas_of_one() -> Scenario {
    job(&[&[0], &[1], &[2]], 1)
}

#[test]
fn two_faults_of_any_kind() {
    explore(Scenario { faults: 2, ..three_replicas_of_one() });
}

#[test]
fn two_faults_when_nobody_may_be_missing() {
    explore(Scenario { faults: 2, max_missing: 0, ..three_replicas_of_one() });
}

#[test]
fn the_last_donor_is_at_risk() {
    explore(Scenario { crashed: vec![1, 2], max_missing: 2, ..three_replicas_of_one() });
}

#[test]
fn calls_outside_iterations_race_view_changes() {
    explore(Scenario { outside: vec![0, 1], ..three_replicas_of_one() });
}

#[test]
fn calls_outside_iterations_meet_two_view_changes() {
    let (outside, kinds) = (vec![0, 1], vec![RankCrash, Silence, Exception]);
    explore(Scenario { outside, kinds, faults: 2, iterations: 1, ..three_replicas_of_one() });
}

#[test]
fn replicas_span_hosts() {
    explore(Scenario { crashed: vec![3], ..job(&[&[0], &[1, 2], &[3]], 2) });
}

#[test]
fn each_replica_has_lost_another_shard() {
    explore(Scenario { crashed: vec![0, 3], ..job(&[&[0], &[1], &[2], &[3]], 2) });
}

#[test]
fn three_replicas_of_two_shards() {
    explore(Scenario { crashed: vec![5], iterations: 1, ..job(&[&[0, 1], &[2, 3], &[4, 5]], 2) });
}

#[test]
fn another_library_joins_the_ranks_of_a_replica() {
    explore(Scenario { other_library: true, ..job(&[&[0], &[1], &[2, 3]], 2) });
}

#[test]
fn a_body_reads_its_members_while_they_change() {
    let kinds = vec![RankCrash, Lateness, Exception];
    explore(Scenario { readers: vec![0, 1], kinds, ..three_replicas_of_one() });
}

#[test]
fn hosts_object_only_once_an_attempt_has_been_carried_over() {
    explore(Scenario { objects_late: true, ..three_replicas_of_one() });
}

#[test]
fn an_attempt_is_carried_over_twice_or_meets_an_abort() {
    explore(Scenario {
        kinds: vec![RankCrash, Exception],
        faults: 2,
        max_missing: 2,
        iterations: 1,
        readers: vec![0],
        objects_late: true,
        ..three_replicas_of_one()
    });
}

#[test]
fn a_withdrawn_vote_meets_another_fault() {
    let kinds = vec![Withdrawal, Exception, RankCrash, Silence];
    explore(Scenario { kinds, faults: 2, ..three_replicas_of_one() });
}

#[test]
fn a_withdrawn_vote_meets_calls_outside_iterations() {
    explore(Scenario {
        kinds: vec![Withdrawal, Exception],
        outside: vec![0, 1],
        ..three_replicas_of_one()
    });
}

#[test]
fn votes_are_withdrawn_in_replicas_that_have_another_library() {
    let two_replicas = job(&[&[0], &[1], &[2, 3]], 2);
    explore(Scenario {
        kinds: vec![Withdrawal, Exception],
        other_library: true,
        faults: 2,
        ..two_replicas
    });
}

#[test]
#[ignore = "slow"]
fn calls_outside_two_iterations_meet_two_faults_of_any_kind() {
    explore(Scenario { outside: vec![0, 1], faults: 2, ..three_replicas_of_one() });
}

#[test]
#[ignore = "slow"]
fn three_replicas_of_two_shards_go_on_after_healing() {
    explore(Scenario { crashed: vec![5], ..job(&[&[0, 1], &[2, 3], &[4, 5]], 2) });
}
