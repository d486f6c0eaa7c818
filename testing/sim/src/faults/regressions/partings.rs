//! Agents that seem to have gone and have not, and agents that must stay though their ranks have gone.

use super::*;
use crate::faults::Family;
use crate::faults::draw::Reach;

/// A fault that begins `delay_ms` after the one before it.
fn then(delay_ms: u64, kind: Kind, host: u32, length_ms: u64) -> PlannedFault {
    PlannedFault { length: ms(length_ms), ..then_for_long(delay_ms, kind, host) }
}

/// One rank a host, and no step without all of them. A transactional job has one copy of its state.
fn one_copy(case: &mut Case, hosts: u32) {
    let ranks = Vec::from_iter(0..hosts);
    reshape(case, &Vec::from_iter(ranks.chunks(1)), 0);
    let settings = &mut case.cluster.settings;
    settings.replica_size = settings.replica_size.map(|_| hosts);
    (settings.patience, settings.max_slowdown) = (Duration::from_secs(4), None);
    case.program.compute = Duration::from_millis(100);
}

/// Two of three hosts wait 8 s for their ranks to be restarted.
fn leave_two_hosts_idle(case: &mut Case) {
    one_copy(case, 3);
    let settings = &mut case.cluster.settings;
    (settings.replica_size, settings.max_missing) = (settings.replica_size.map(|_| 1), 2);
    case.schedule = vec![at_once(Kind::KillRank, 0, ms(8000)), then(0, Kind::KillRank, 1, 8000)];
}

#[test]
fn the_only_holder_of_a_shard_outlasts_a_firewall() {
    for reach in [Reach::Path, Reach::Host] {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            one_copy(case, 3);
            case.schedule = vec![at_once(Kind::Reject(reach), 1, ms(2500))];
        })
        .reach(&["an agent that refused a connection is heard again"]);
    }
}

#[test]
fn a_host_that_was_rejected_takes_part_in_later_changes() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 2);
        case.cluster.settings.max_slowdown = None;
        case.schedule = vec![
            at_once(Kind::Reject(Reach::Side), 1, ms(2500)),
            then(4000, Kind::KillRank, 2, 500),
        ];
    })
    .reach(&[
        "no majority answers",
        "an agent that refused a connection is heard again",
        "a view drops a rank that has gone",
    ]);
}

#[test]
fn a_nic_that_rejects_connections_changes_no_view() {
    for seed in 0..SEEDS {
        let run = run_adjusted(seed, None, |case| {
            case.cluster.topology.rails = 2;
            one_copy(case, 3);
            case.schedule = vec![at_once(Kind::Reject(Reach::Rail), 1, ms(3000))];
        });
        let is_right = run.outcome == Ok(Ending::Finished) && run.early_views == 1;
        assert!(is_right, "\nbroken: Cause in a regression case\nseed {seed}: {run:?}");
    }
}

#[test]
fn idle_agents_keep_their_votes_for_longer_than_the_timeout() {
    run_regression(|case| {
        leave_two_hosts_idle(case);
        case.cluster.timeout = Duration::from_secs(3);
    })
    .reach(&["a view drops a rank that has gone"]);
}

#[test]
fn idle_agents_outwait_the_only_host_that_has_a_member() {
    for away in [Kind::PauseHost, Kind::Reject(Reach::Host)] {
        run_regression(|case| {
            leave_two_hosts_idle(case);
            case.schedule.push(then(1000, away, 2, 3000));
        })
        .reach(&["stays, since a host that doesn't answer has a member"]);
    }
}

#[test]
fn a_replacement_that_was_turned_away_does_not_get_the_place_later() {
    run_regression_from(Family::Strays.first_seed(), &[], |case| {
        one_copy(case, 5);
        case.cluster.settings.patience = Duration::from_secs(1);
        let topology = &mut case.cluster.topology;
        topology.nic_bytes_per_s.extend(vec![1e9; topology.rails]);
        case.schedule = vec![
            at_once(Kind::PauseHost, 3, ms(4000)),
            then(0, Kind::PauseHost, 4, 7000),
            then(500, Kind::Stray, 3, 9000),
        ];
    })
    .reach(&["sponsoring a new agent"]);
}

/// If the host that dies has lost power, and comes back at another address, the old agents can't tell that from a pause.
/// They stay for a minute, and the new ranks wait for them.
#[test]
fn a_relaunch_starts_once_the_old_agents_have_outwaited_a_host_without_power() {
    // After the shortest outage, a host that has moved has refused no dial, though it had power.
    for length in [ms(1), ms(3000), None] {
        run_regression_from(0, &[Ending::StartedOver], |case| {
            one_copy(case, 3);
            case.cluster.settings.max_missing = 1;
            case.schedule = vec![
                at_once(Kind::KillHost, 2, length),
                then(0, Kind::KillRank, 0, 2000),
                then(0, Kind::KillRank, 1, 2000),
            ];
        })
        .reach(&["recovery waits for agents in doubt", "a new run begins"]);
    }
}

/// Half of the hosts are paused and started a second time, while the other half has no rank.
#[test]
fn a_restarted_rank_outwaits_a_paused_host_that_has_a_replacement() {
    run_regression_from(Family::Strays.first_seed(), &[], |case| {
        one_copy(case, 2);
        let topology = &mut case.cluster.topology;
        topology.nic_bytes_per_s.extend(vec![1e9; topology.rails]);
        case.cluster.settings.replica_size = case.cluster.settings.replica_size.map(|_| 1);
        case.schedule = vec![
            at_once(Kind::PauseHost, 1, ms(20_000)),
            then(0, Kind::KillRank, 0, 2000),
            then(3000, Kind::Stray, 1, 10_000),
        ];
    })
    .reach(&["a rank is kept waiting"]);
}
