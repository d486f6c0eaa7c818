//! The corners that only a training loop can reach.

use std::time::Duration;

use driftsum_protocol::{Group, Place, Rank};

use super::{at_once, ms, reshape, round_of, some_time, visit_from};
use crate::faults::FIRST_LOOP_SEED;
use crate::faults::draw::{Case, Kind, Strike, Trigger};
use crate::program::Round;

fn visit(bend: impl Fn(&mut Case)) -> String {
    visit_from(FIRST_LOOP_SEED, &[], bend)
}

/// Gives a case one rank a host, these subgroups, and blocks that make blocking calls to these groups in turn.
fn train(case: &mut Case, ranks: u32, max_missing: u32, groups: &[&[Rank]], blocks: &[&[usize]]) {
    let hosts = Vec::from_iter(0..ranks);
    reshape(case, &Vec::from_iter(hosts.chunks(1)), max_missing);
    let group = |ranks: &&[Rank]| Group { ranks: (*ranks).into(), name: "some".into() };
    case.program.groups.extend(groups.iter().map(group));
    let block = |order: &&[usize]| {
        let calls = order.iter().enumerate().flat_map(|(at, &group)| {
            let earlier = order[..at].iter().filter(|&&other| other == group).count();
            round_of(case, group, Place::Within(earlier as u32)).calls
        });
        Round { calls: calls.collect(), is_iteration: true, window: 1 }
    };
    case.program.cycle = blocks.iter().map(block).collect();
    case.program.state_bytes = Some(100);
    case.cluster.settings.max_slowdown = None;
}

fn after(trigger: Trigger, delay: Duration, strike: Strike) -> Strike {
    Strike { trigger, delay, ..strike }
}

#[test]
fn a_newcomer_takes_its_state_from_a_host_that_knows_less_of_a_lost_group() {
    visit(|case| {
        train(case, 5, 2, &[&[2, 3]], &[&[1, 0]]);
        case.cluster.settings.patience = Duration::from_secs(1);
        case.cluster.history_bytes = 1 << 30;
        case.program.compute = Duration::from_millis(200);
        case.strikes = vec![
            after(Trigger::Round(8), Duration::ZERO, at_once(Kind::PauseHost, 2, ms(2000))),
            after(Trigger::PreviousBegins, Duration::ZERO, at_once(Kind::KillRank, 2, ms(2000))),
            after(Trigger::PreviousBegins, Duration::ZERO, at_once(Kind::KillHost, 3, ms(1))),
            // Keeps the storm going until round 8.
            at_once(Kind::Rejoin, 0, ms(3000)),
        ];
    });
}

#[test]
fn a_rank_is_replaced_before_its_partner_has_begun() {
    visit(|case| {
        train(case, 3, 0, &[&[1, 2]], &[&[1], &[0, 1]]);
        case.strikes = vec![
            after(Trigger::Launch, Duration::ZERO, at_once(Kind::PauseRank, 1, ms(4000))),
            after(Trigger::Round(1), Duration::ZERO, at_once(Kind::KillRank, 2, ms(1))),
        ];
    });
}

#[test]
fn every_rank_of_a_chain_rejoins_and_some_of_its_results_are_gone() {
    let marks = visit(|case| {
        let delay = some_time(case, 3);
        train(case, 3, 0, &[&[0, 1], &[1, 2]], &[&[2, 1, 0]]);
        case.program.state_bytes = None;
        let rejoin =
            |host| after(Trigger::Call(0, 0, 3), delay, at_once(Kind::Rejoin, host, ms(1)));
        case.strikes = (0..3).map(rejoin).collect();
    });
    assert!(marks.contains("takes new steps"), "{marks}");
}

#[test]
fn an_emptied_group_goes_on_while_one_of_its_hosts_is_out_of_reach() {
    visit(|case| {
        train(case, 5, 2, &[&[0, 1]], &[&[1, 1, 0]]);
        case.cluster.settings.patience = Duration::from_secs(1);
        case.cluster.history_bytes = 1 << 30;
        // Rank 0 comes back alone, some iterations later, and rank 1 wakes where the group had stopped.
        case.strikes = vec![
            at_once(Kind::PauseHost, 1, Some(Duration::from_secs(2) + some_time(case, 1000))),
            at_once(Kind::KillRank, 0, ms(1500)),
        ];
    });
}

#[test]
fn the_only_ranks_wake_up_while_an_agent_is_leaving() {
    let marks = visit(|case| {
        let pause = Some(Duration::from_millis(1500) + some_time(case, 400));
        train(case, 5, 2, &[], &[&[0]]);
        case.strikes = [1, 3].map(|host| at_once(Kind::PauseHost, host, pause)).into();
        case.strikes.push(at_once(Kind::KillRank, 0, ms(5000)));
        case.strikes.extend([2, 4].map(|host| at_once(Kind::KillRank, host, ms(1))));
    });
    assert!(marks.contains("stays after all"), "{marks}");
}
