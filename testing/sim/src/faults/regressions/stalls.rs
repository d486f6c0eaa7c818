//! Ranks that freeze or hang, and groups that fall out of use.

use super::*;
use crate::faults::Run;

const PATIENCE: Duration = Duration::from_secs(1);

/// Runs many seeds, each of which must finish and must have run the log statement `mark`.
fn run_expecting_mark(first_seed: u64, mark: &str, adjust: impl Fn(&mut Case)) {
    for seed in first_seed..first_seed + SEEDS {
        let run = run_adjusted(seed, None, &adjust);
        let is_right = run.outcome == Ok(Ending::Finished) && has_mark(&run, mark);
        assert!(is_right, "\nbroken: Progress in a regression case\nseed {seed}: {run:?}");
    }
}

fn has_mark(run: &Run, mark: &str) -> bool {
    run.marks.keys().any(|it| it.contains(mark))
}

fn one_rank_a_host(case: &mut Case, hosts: u32, max_missing: u32) {
    let ranks = Vec::from_iter(0..hosts);
    reshape(case, &Vec::from_iter(ranks.chunks(1)), max_missing);
    (case.cluster.settings.patience, case.cluster.settings.max_slowdown) = (PATIENCE, None);
    (case.program.compute, case.program.compute_jitter) = (PATIENCE / 10, Duration::ZERO);
}

#[test]
fn a_rank_that_freezes_with_a_receive_posted_is_dropped() {
    for first_seed in [0, FIRST_LOOP_SEED] {
        run_expecting_mark(first_seed, "has calls that it isn't waiting for", |case| {
            one_rank_a_host(case, 5, 1);
            case.program.groups.push(Group { ranks: [3, 4].into(), name: "pair".into() });
            let pair = round_of(case, 1).calls;
            case.program.cycle[0].calls.extend(pair);
            // Rank 4 stops while it copies its input to the world's sum, which rank 3 needs before it calls the pair.
            case.program.posted_ahead.insert((4, 1));
            case.program.copy_bytes_per_s = 1e7;
            let freeze = planned(Kind::PauseRank, Trigger::Call(4, 0, 2), ms(6000));
            case.schedule = vec![PlannedFault { host: Some(4), ..freeze }];
        });
    }
}

/// Stops these ranks in the same iteration, while they compute. They wake after twice `patience`.
fn hang(case: &mut Case, ranks: std::ops::Range<u32>) {
    let pause = |rank| PlannedFault {
        delay: PATIENCE / 20,
        rank: Some(rank),
        trigger: Trigger::Vote(2),
        ..planned(Kind::PauseRank, Trigger::Launch, ms(2000))
    };
    let follow = |rank| PlannedFault {
        trigger: Trigger::PreviousBegins,
        delay: Duration::ZERO,
        ..pause(rank)
    };
    case.schedule = [pause(ranks.start)].into_iter().chain(ranks.skip(1).map(follow)).collect();
    // So every vote for the iteration before is in by then.
    case.cluster.topology.delay = Duration::from_micros(100);
    case.program.copy_bytes_per_s = f64::INFINITY;
}

/// Four of nine replicas hang. In every run, some view must lack them all before they wake.
fn hang_four(hosts: &[&[u32]]) -> Vec<Run> {
    let adjust = |case: &mut Case| {
        let nap = some_time(case, 300);
        one_rank_a_host(case, 9, 4);
        reshape(case, hosts, 4);
        hang(case, 5..9);
        // The last host notices later than the others do.
        let last = Some(hosts.len() as u32 - 1);
        let pause = planned(Kind::PauseHost, Trigger::PreviousBegins, Some(nap));
        case.schedule.push(PlannedFault { host: last, ..pause });
    };
    let runs = (FIRST_LOOP_SEED..FIRST_LOOP_SEED + SEEDS).map(|seed| {
        let run = run_adjusted(seed, None, adjust);
        let is_right =
            run.outcome == Ok(Ending::Finished) && run.missing.contains(&vec![5, 6, 7, 8]);
        assert!(is_right, "\nbroken: Progress in a regression case\nseed {seed}: {run:?}");
        run
    });
    runs.collect()
}

#[test]
fn the_hung_replicas_of_a_host_are_dropped_together() {
    let runs = hang_four(&[&[0, 1], &[2, 3], &[4], &[5, 6, 7, 8]]);
    assert!(runs.iter().all(|run| has_mark(run, "out of patience")));
}

#[test]
fn hung_replicas_on_many_hosts_cost_one_patience() {
    let runs = hang_four(&[&[0], &[1], &[2], &[3], &[4], &[5], &[6], &[7], &[8]]);
    assert!(runs.iter().any(|run| has_mark(run, "clock has run on through a view change")));
}

#[test]
fn groups_that_are_forgotten_come_back_with_the_right_sums() {
    run_regression(|case| {
        let start = some_time(case, 150);
        one_rank_a_host(case, 5, 1);
        case.program.leaves_groups = true;
        for ranks in [[0, 1], [1, 2], [0, 2], [2, 3]] {
            case.program.groups.push(Group { ranks: ranks.into(), name: "pair".into() });
            let pair = round_of(case, case.program.groups.len() - 1).calls;
            case.program.cycle[0].calls.extend(pair.clone());
            case.program.cycle[0].after.extend(pair);
        }
        // Each rejoin makes views, while the pairs come and go, and resets repeat their messages.
        (case.program.compute, case.cluster.topology.delay) = (PATIENCE / 100, PATIENCE / 200);
        let again = |(turn, kind)| PlannedFault {
            delay: start + PATIENCE * turn / 7,
            ..at_once(kind, if kind == Kind::Rejoin { 4 } else { turn % 3 }, ms(1))
        };
        case.schedule =
            (0..12).zip([Kind::Rejoin, Kind::Reset].into_iter().cycle()).map(again).collect();
    })
    .reach(&["forgetting a group", "a call counts from a new cut"]);
}

#[test]
fn a_job_that_makes_many_groups_forgets_them() {
    for seed in [0, 1, FIRST_LOOP_SEED, FIRST_LOOP_SEED + 1] {
        let run = run_adjusted(seed, None, |case| {
            one_rank_a_host(case, 3, 0);
            (case.program.leaves_groups, case.schedule) = (true, Vec::new());
            case.cluster.topology.delay = Duration::from_micros(10);
            case.program.copy_bytes_per_s = f64::INFINITY;
            case.program.cycle[0].calls[0].signature.count = 1;
            for tag in 1..2200 {
                case.program.groups.push(Group { ranks: [0, 1, 2].into(), name: tag.to_string() });
                let call = round_of(case, tag).calls;
                case.program.cycle[0].calls.extend(call);
            }
        });
        let is_right = run.outcome == Ok(Ending::Finished) && has_mark(&run, "asks to forget");
        assert!(is_right && run.aborts == 0, "\nbroken: Progress in a regression case\n{run:?}");
    }
}

#[test]
fn a_rank_that_was_briefly_late_for_an_aborted_attempt_stays_in_while_nobody_waits() {
    run_regression_from(FIRST_LOOP_SEED, &[], |case| {
        one_rank_a_host(case, 5, 2);
        // The others take so long over their next attempt that rank 4 is awake before they need it.
        case.program.compute = 3 * PATIENCE;
        let after_the_commit = |kind, rank, delay, length| PlannedFault {
            delay,
            host: Some(rank),
            rank: Some(rank),
            ..planned(kind, Trigger::Vote(0), length)
        };
        case.cluster.settings.patience = 2 * PATIENCE;
        let pause = after_the_commit(Kind::PauseRank, 4, 5 * PATIENCE / 2, ms(3500));
        let kill = after_the_commit(Kind::KillRank, 0, 7 * PATIENCE / 2, None);
        case.schedule = vec![pause, kill];
    })
    .reach(&["KillRank during PauseRank", "a view change ends an attempt"]);
}

#[test]
fn a_group_is_kept_while_one_of_its_hosts_still_lacks_an_acknowledgement() {
    run_regression_from(0, &[], |case| {
        let start = some_time(case, 60);
        one_rank_a_host(case, 3, 1);
        (case.program.leaves_groups, case.program.compute) = (true, Duration::ZERO);
        case.cluster.topology.delay = PATIENCE / 200;
        for name in ["one", "other"] {
            case.program.groups.push(Group { ranks: [0, 1].into(), name: name.into() });
            let pair = round_of(case, case.program.groups.len() - 1).calls;
            case.program.cycle[0].calls.extend(pair);
        }
        // Each view change meets a path that has only just died, and so has no relay yet.
        let turn = |turn: u32| {
            [(Kind::Rejoin, 2, 0), (Kind::DeadPath, turn % 2, 25)].map(|(kind, host, after)| {
                let delay = start + Duration::from_millis(u64::from(407 * turn + after));
                PlannedFault { delay, ..at_once(kind, host, ms(100)) }
            })
        };
        case.schedule = (0..8).flat_map(turn).collect();
    })
    .reach(&["forgetting a group"]);
}
