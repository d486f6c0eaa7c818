//! Runs of small calls, which go by swaps and light frames, and commit by quads or not at all.

use super::*;

/// Seven hosts make sums of 400 bytes back to back, and a fault strikes in the middle of those.
fn small_sums(case: &mut Case, window: usize, kind: Kind) {
    reshape(case, &[&[0], &[1], &[2, 3], &[4], &[5], &[6], &[7]], 2);
    let delay = Duration::from_micros(60) + some_time(case, 1) / 8;
    let Case { cluster, program, schedule } = case;
    let near = Duration::from_micros(5);
    (cluster.topology.delay, cluster.local_delay, cluster.settings.max_slowdown) =
        (near, near, None);
    (program.compute, program.compute_jitter) = (cluster.settings.patience / 4, Duration::ZERO);
    let round = &mut program.cycle[0];
    round.calls[0].signature.count = 100;
    (round.calls, round.window) = (vec![round.calls[0].clone(); 8], window);
    let length = Some(2 * cluster.settings.patience);
    *schedule = vec![PlannedFault { delay, ..planned(kind, Trigger::Call(0, 0, 2), length) }];
}

#[test]
fn a_host_that_is_left_out_has_the_bits_that_others_get() {
    for kind in [Kind::Isolation, Kind::PowerCut] {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            small_sums(case, 1, kind);
            // During the first sums, while some ranks count on the members and others don't yet.
            case.schedule[0].delay = some_time(case, 1) / 8;
        })
        .reach(&["an attempt goes on"]);
    }
}

#[test]
fn a_rank_that_may_go_on_without_a_replica_has_its_sum_committed() {
    run_regression_from(FIRST_LOOP_SEED, &[], |case| {
        small_sums(case, 1, Kind::Isolation);
        case.program.compute_jitter = Duration::from_micros(300);
        case.schedule[0].delay = some_time(case, 1) / 3;
        case.program.training.iter_mut().for_each(|it| it.reads_members = true);
    })
    .reach(&["an attempt goes on", "starting again with another host's choice"]);
}

#[test]
fn a_job_goes_on_whatever_strikes_between_uncommitted_sums() {
    let kinds = [
        Kind::Isolation,
        Kind::Partition,
        Kind::PauseHost,
        Kind::PauseRank,
        Kind::KillRank,
        Kind::KillAgent,
        Kind::Reset,
        Kind::DeadRail,
    ];
    run_regression_from(FIRST_LOOP_SEED, &[], |case| {
        let kind = kinds[some_time(case, 97).as_millis() as usize % kinds.len()];
        small_sums(case, 1, kind);
    })
    .reach(&["a view change ends an attempt"]);
}

#[test]
fn small_sums_get_round_a_dead_path() {
    run_regression(|case| small_sums(case, 1, Kind::DeadPath)).reach(&["path is dead"]);
}

#[test]
fn hosts_that_differ_about_a_swap_settle_on_owners() {
    run_regression_from(0, &[], |case| small_sums(case, 2, Kind::KillHost))
        .reach(&["starting again with another host's choice"]);
}
