//! Subgroups whose members die, leave and rejoin.

use super::*;

#[test]
fn one_of_a_pair_of_ranks_goes_silent() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2]], 1);
        case.program.groups.push(Group { ranks: [1, 2].into(), name: "pair".into() });
        let mut pair = case.program.cycle[0].clone();
        pair.calls[0].group = 1;
        // Only the pair is at work when the host dies, so the world's step has too few callers to blame it.
        case.program.cycle.splice(0..0, [pair.clone(), pair.clone(), pair.clone(), pair]);
        case.schedule = vec![at_once(Kind::KillHost, 2, None)];
    })
    .reach(&["giving up on silent hosts", "a view evicts a dead host"]);
}

/// Kills rank 2 while a pair's long step is under way, and two later steps of the world.
fn kill_while_the_world_is_ahead(case: &mut Case) {
    reshape(case, &[&[0], &[1], &[2]], 0);
    case.program.groups.push(Group { ranks: [1, 2].into(), name: "pair".into() });
    let round = &mut case.program.cycle[0];
    let (mut long, short) = (round.calls[0].clone(), round.calls[0].clone());
    (long.group, long.signature.count) = (1, 40_000);
    case.cluster.topology.nic_bytes_per_s.fill(5e6);
    (round.calls, round.window) = (vec![long, short.clone(), short], 3);
    let delay = Duration::from_millis(8);
    case.schedule = vec![PlannedFault { delay, ..at_once(Kind::KillRank, 2, ms(200)) }];
}

#[test]
fn a_rank_is_replaced_while_the_world_is_ahead_of_a_group() {
    run_regression(kill_while_the_world_is_ahead).reach(&[
        "a view change waits for the steps under way",
        "a rank gets GroupLost",
        "a view admits a rank",
    ]);
}

#[test]
fn a_rank_and_a_host_are_replaced_while_the_world_is_ahead_of_a_group() {
    run_regression(|case| {
        kill_while_the_world_is_ahead(case);
        // A view change that a lost host needs waits for no step.
        let delay = case.schedule[0].delay;
        case.schedule.push(PlannedFault { delay, ..at_once(Kind::KillHost, 0, ms(200)) });
    })
    .reach(&[
        "discarding results above the cut",
        "a rank gets GroupLost",
        "a view admits a rank",
    ]);
}

fn replace_the_only_host_of_a_group(case: &mut Case, max_missing: u32) {
    reshape(case, &[&[0], &[1], &[2]], max_missing);
    case.program.groups.push(Group { ranks: [2].into(), name: "alone".into() });
    let mut alone = case.program.cycle[0].clone();
    alone.calls[0].group = 1;
    case.program.cycle.insert(0, alone);
    case.schedule = vec![at_once(Kind::KillHost, 2, ms(200))];
}

#[test]
fn the_only_host_of_a_group_is_replaced_while_the_job_waits() {
    run_regression(|case| replace_the_only_host_of_a_group(case, 0))
        .reach(&["a view replaces a host's agent", "a rank gets LeftGroup"]);
}

#[test]
fn the_only_host_of_a_group_is_replaced_while_the_job_goes_on() {
    run_regression(|case| replace_the_only_host_of_a_group(case, 1)).reach(&[
        "a view evicts a dead host",
        "a view admits a host",
        "a rank gets LeftGroup",
    ]);
}

#[test]
fn the_last_member_of_a_group_dies_while_a_newcomer_starts() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 0);
        case.program.groups.push(Group { ranks: [2, 3].into(), name: "pair".into() });
        let mut pair = case.program.cycle[0].clone();
        pair.calls[0].group = 1;
        case.program.cycle.splice(0..0, [pair.clone(), pair.clone(), pair.clone(), pair]);
        let last = PlannedFault {
            delay: Duration::from_millis(150),
            host: Some(3),
            ..planned(Kind::KillRank, Trigger::PreviousBegins, ms(1))
        };
        case.schedule = vec![at_once(Kind::KillRank, 2, ms(140)), last];
    })
    .reach(&["a view admits a rank", "a rank gets GroupLost"]);
}

#[test]
fn a_rank_comes_back_to_a_group_that_was_lost_long_ago() {
    run_regression(|case| {
        replace_the_only_host_of_a_group(case, 1);
        let alone = case.program.cycle[0].clone();
        case.program.cycle.splice(0..0, vec![alone; 5]);
        case.cluster.settings.patience = Duration::from_secs(4);
        case.schedule = vec![at_once(Kind::KillHost, 2, ms(20_000))];
    })
    .reach(&["a view evicts a dead host", "a view admits a host", "a rank gets LeftGroup"]);
}

#[test]
fn every_rank_rejoins_again_and_again() {
    run_regression_allowing(&[Ending::StateLost], |case| {
        reshape(case, &[&[0, 1]], 0);
        case.program.compute = Duration::from_millis(100);
        case.program.groups.push(Group { ranks: [0, 1].into(), name: "both".into() });
        let (world, pair) = (case.program.cycle[0].clone(), round_of(case, 1));
        let mut block = round_of(case, 0);
        if case.cluster.topology.rails > 1 {
            block.calls.extend(round_of(case, 1).calls);
        }
        case.program.cycle = vec![block, pair.clone(), pair.clone(), pair, world];
        let rejoin = |host| PlannedFault {
            delay: Duration::from_millis(50),
            ..at_once(Kind::Rejoin, host, ms(1))
        };
        case.schedule = vec![rejoin(0); 6];
    })
    .reach(&["a view replaces a rank", "a rank gets LeftGroup"]);
}

#[test]
fn the_ranks_of_a_group_leave_together_and_come_back_in_turn() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 1);
        case.program.compute = Duration::from_millis(300);
        case.program.groups.push(Group { ranks: [0, 1, 2].into(), name: "three".into() });
        case.program.cycle.push(round_of(case, 1));
        // Rank 3 goes past the group's round, which the others leave uncalled.
        let between = |kind, host, length| PlannedFault {
            trigger: Trigger::Round(0),
            delay: Duration::from_millis(150),
            ..at_once(kind, host, length)
        };
        case.schedule = vec![
            between(Kind::CloseRank, 0, None),
            between(Kind::KillRank, 1, ms(1000)),
            between(Kind::KillRank, 2, ms(2000)),
        ];
    })
    .reach(&["KillRank during CloseRank", "a view admits a rank", "a rank gets LeftGroup"]);
}

#[test]
fn one_of_a_pair_stops_as_it_rejoins_and_the_other_dies() {
    run_regression(|case| {
        reshape(case, &[&[0], &[1], &[2], &[3]], 1);
        case.program.compute = Duration::from_millis(20);
        case.cluster.settings.patience = Duration::from_secs(5);
        case.program.groups.push(Group { ranks: [0, 1].into(), name: "pair".into() });
        let mut block = round_of(case, 0);
        block.calls.extend(round_of(case, 1).calls);
        case.program.cycle = vec![block];
        // Rank 1 stops after it has applied, and before it is admitted.
        let faults =
            [(Kind::Rejoin, 1, 0, 1), (Kind::PauseRank, 1, 60, 3000), (Kind::KillHost, 0, 300, 1)];
        case.schedule = faults
            .map(|(kind, host, delay, length)| PlannedFault {
                delay: Duration::from_millis(delay),
                ..at_once(kind, host, ms(length))
            })
            .into();
    })
    .reach(&["KillHost during PauseRank", "a view replaces a rank", "a view loses a group"]);
}

#[test]
fn a_cut_puts_a_group_ahead_of_the_world() {
    run_regression(|case| {
        let delay = some_time(case, 40);
        reshape(case, &[&[0], &[1], &[2]], 0);
        case.program.groups.push(Group { ranks: [0, 1, 2].into(), name: "all".into() });
        (case.program.compute, case.program.compute_jitter) = Default::default();
        let short = round_of(case, 1).calls;
        let round = &mut case.program.cycle[0];
        (round.calls[0].signature.count, round.window) = (40_000, 2);
        round.calls.extend(short);
        case.cluster.topology.nic_bytes_per_s.fill(5e6);
        case.cluster.topology.delay = Duration::from_millis(3);
        case.schedule = vec![PlannedFault {
            trigger: Trigger::Round(0),
            delay,
            ..at_once(Kind::KillHost, 2, ms(200))
        }];
    })
    .reach(&["releasing results that the cut commits", "a rank gets GroupLost"]);
}

#[test]
fn a_group_is_emptied_while_its_neighbours_are_at_different_calls() {
    run_regression(|case| {
        let delay = some_time(case, 60);
        reshape(case, &[&[0], &[1], &[2], &[3]], 0);
        (case.program.compute, case.program.compute_jitter) = Default::default();
        case.cluster.topology.nic_bytes_per_s.fill(5e6);
        let mut block = round_of(case, 0);
        for (at, ranks) in [[2, 3], [0, 1], [0, 2]].into_iter().enumerate() {
            case.program.groups.push(Group { ranks: ranks.into(), name: "pair".into() });
            block.calls.extend(round_of(case, at + 1).calls);
        }
        // Rank 3 finishes the iteration while rank 1 is still in this call.
        block.calls[2].signature.count = 60_000;
        case.program.cycle = vec![block];
        case.schedule = [(2, 200), (0, 2000)]
            .map(|(host, length)| PlannedFault {
                delay,
                ..at_once(Kind::KillRank, host, ms(length))
            })
            .into();
    })
    .reach(&["KillRank during KillRank", "a view is stalled", "a view admits a rank"]);
}
