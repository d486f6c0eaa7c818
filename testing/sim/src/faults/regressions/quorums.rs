//! Jobs that have lost their quorum, for a while or for good.

use super::*;

/// One host has all working ranks, so commits go on when the only other voter dies. Its ranks are restarted `after` that.
fn lose_the_other_voter(case: &mut Case, after: Option<Duration>) {
    reshape(case, &[&[0, 1, 2, 3], &[4], &[5]], 2);
    case.cluster.settings.replica_size = Some(2);
    (case.cluster.settings.patience, case.cluster.settings.max_slowdown) =
        (Duration::from_millis(500), None);
    let second = PlannedFault { length: after, ..then_for_long(1000, Kind::KillHost, 2) };
    case.schedule = vec![at_once(Kind::KillHost, 1, None), second];
}

#[test]
fn a_replacement_is_told_when_a_job_without_a_quorum_ends() {
    run_regression_from(FIRST_LOOP_SEED, &[], |case| {
        lose_the_other_voter(case, ms(1));
        // The replacement comes during the last iteration, which ends sooner than a run can form.
        lengthen_iterations(case);
        case.cluster.launch_spread = Duration::from_millis(1);
        case.program.cycle[0].calls.iter_mut().for_each(|call| call.signature.count = 1 << 16);
        case.program.copy_bytes_per_s = 1e7;
        case.program.copy_chunk_bytes = 1 << 20;
        (case.schedule[1].trigger, case.schedule[1].delay) = (Trigger::LastRound, Duration::ZERO);
    })
    .reach(&["a view evicts a dead host", "a rank is refused"]);
}

#[test]
fn a_run_forms_to_let_a_replacement_in_while_iterations_go_on_without_a_quorum() {
    for after in [ms(500), ms(6000)] {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            lose_the_other_voter(case, after);
            case.program.compute = Duration::from_millis(240);
        })
        .reach(&["no majority answers", "a run goes on from the newest state"]);
    }
}

/// The new seed knows only itself, so the others must find it. They are a majority, but house too few ranks to choose a view
/// without it.
#[test]
fn the_only_seed_is_replaced_while_the_rest_are_no_quorum() {
    run_regression(|case| {
        reshape(case, &[&[0, 1, 2], &[3], &[4], &[5], &[6, 7]], 2);
        case.cluster.seeds = vec![0];
        case.schedule =
            vec![at_once(Kind::KillHost, 0, ms(4000)), at_once(Kind::KillHost, 4, ms(400))];
    })
    .reach(&["a seed probe has found an agent outside the view", "a view replaces a host's agent"]);
}

/// The view lacks a rank that will never apply again, so by `max_missing` the silent host would have to be waited for.
#[test]
fn a_replacement_is_told_that_the_run_has_failed_though_a_host_is_silent() {
    run_regression_from(FIRST_LOOP_SEED, &[Ending::KeptFailing], |case| {
        reshape(case, &[&[0], &[1], &[2], &[3], &[4]], 1);
        (case.program.compute, case.cluster.settings.max_slowdown) = (Duration::ZERO, None);
        let then = |delay_ms, kind, host, length| PlannedFault {
            length,
            ..then_for_long(delay_ms, kind, host)
        };
        case.schedule = vec![
            at_once(Kind::NoMemory, 1, ms(2000)),
            then(2000, Kind::KillRank, 0, ms(500)),
            then(200, Kind::KillHost, 3, None),
            then(0, Kind::KillHost, 1, ms(200)),
        ];
    })
    .reach(&[
        "a rank gets KeepsFailing",
        "a view evicts a dead host",
        "sponsoring a new agent",
    ]);
}
