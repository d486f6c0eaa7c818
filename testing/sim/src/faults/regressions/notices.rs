//! Hosts that leave on purpose, and jobs that start without some.

use super::formations::{hosts, then, with_spares};
use super::*;
use crate::faults::checkpoints::give_a_folder;
use crate::world::{Departure, DiskTraits};

const SIGTERM: Kind = Kind::Notice(Departure::Signal);
const DRAIN: Kind = Kind::Notice(Departure::Drain);
const SAVES: &str = "has a rank save what may be the last copy of its shard";
const SPARE: &str = "a host runs another's place";

fn with_checkpoints(case: &mut Case) {
    let disk = DiskTraits { write: some_time(case, 100) * 5, failures: 0, damages: 0 };
    give_a_folder(case, Duration::from_secs(600), disk);
}

/// Every run must finish, and none may abort an attempt.
fn run_without_aborts(adjust: impl Fn(&mut Case)) -> Runs {
    let run = |seed| {
        let run = run_adjusted(seed, None, &adjust);
        let rule = run.outcome.as_ref().err().map_or(Rule::Loss, |it| it.rule);
        let is_right = run.outcome == Ok(Ending::Finished) && run.aborts == 0;
        assert!(is_right, "\nbroken: {rule:?} in a regression case\nseed {seed}: {run:?}");
        run.marks
    };
    Runs((FIRST_LOOP_SEED..FIRST_LOOP_SEED + SEEDS / 2).map(run).collect())
}

/// A fault at any point of an iteration.
fn amid_work(case: &Case, kind: Kind, host: u32, length: Option<Duration>) -> PlannedFault {
    PlannedFault { delay: some_time(case, 100), ..at_once(kind, host, length) }
}

#[test]
fn a_host_that_leaves_costs_no_attempt_and_saves_nothing() {
    // Of two hosts, the one that stays has no quorum.
    for (count, size, max_missing, kind) in
        [(4, 2, 0, SIGTERM), (4, 2, 2, DRAIN), (2, 1, 1, SIGTERM)]
    {
        let runs = run_without_aborts(|case| {
            hosts(case, count, size, max_missing);
            with_spares(case, 1);
            with_checkpoints(case);
            case.schedule = vec![amid_work(case, kind, 1, None)];
        });
        runs.reach(&[SPARE]);
        assert!(!runs.0.iter().flat_map(Marks::keys).any(|mark| mark.ends_with(SAVES)));
    }
}

#[test]
fn the_only_holder_of_a_shard_hands_it_to_a_spare() {
    for kind in [SIGTERM, DRAIN] {
        run_without_aborts(|case| {
            hosts(case, 3, 3, 0);
            with_spares(case, 1).restarts_job = false;
            with_checkpoints(case);
            case.schedule = vec![amid_work(case, kind, 1, None)];
        })
        .reach(&[SAVES, SPARE]);
    }
}

#[test]
fn a_drain_is_refused_that_would_lose_a_shard_or_stall_the_job() {
    for (size, spares) in [(3, 1), (1, 0)] {
        let runs = run_without_aborts(|case| {
            hosts(case, 3, size, 0);
            with_spares(case, spares);
            case.schedule = vec![amid_work(case, DRAIN, 1, None)];
        });
        let has_left = runs.0.iter().flat_map(Marks::keys).any(|it| it.ends_with("when drained"));
        assert!(!has_left, "\nbroken: Progress in a regression case\na host was drained");
        runs.reach(&["refuses to be drained"]);
    }
}

#[test]
fn two_holders_that_are_drained_together_do_not_count_on_each_other() {
    run_without_aborts(|case| {
        hosts(case, 6, 3, 3);
        with_spares(case, 2);
        let gap = some_time(case, 100).as_millis() as u64 * 3;
        case.schedule = vec![at_once(DRAIN, 1, None), then(gap, DRAIN, 4, None)];
    })
    .reach(&["refuses to be drained", "a host may leave when drained"]);
}

#[test]
fn all_hosts_are_pre_empted_at_different_times() {
    for (max_missing, spread) in [(0, 0), (0, 3), (2, 3), (2, 15)] {
        run_without_aborts(|case| {
            hosts(case, 4, 2, max_missing);
            with_spares(case, 0);
            with_checkpoints(case);
            let gap = some_time(case, 100).as_millis() as u64 * spread;
            case.schedule = vec![amid_work(case, SIGTERM, 0, ms(9000))];
            case.schedule.extend([3, 1, 2].map(|host| then(gap, SIGTERM, host, ms(9000))));
        })
        .reach(&[SAVES]);
    }
}

/// Host 0 has been allowed to go, and trains on for seconds. Host 2 must not take it for a copy that stays.
#[test]
fn a_host_whose_ranks_outlive_the_signal_is_not_counted_on() {
    run_regression_from(FIRST_LOOP_SEED, &[Ending::StartedOver], |case| {
        hosts(case, 4, 2, 2);
        with_spares(case, 0);
        with_checkpoints(case);
        let lingers = Kind::Notice(Departure::Handled(Duration::from_secs(5)));
        let gap = 1200 + some_time(case, 100).as_millis() as u64 * 10;
        case.schedule = vec![at_once(lingers, 0, ms(2000)), then(gap, SIGTERM, 2, ms(6000))];
    })
    .reach(&["ends a pause, since its ranks outlive the signal", SAVES]);
}

/// Host 0 has counted on host 2, and is still there when that asks for a view of its own.
#[test]
fn a_host_stays_listed_as_leaving_through_the_view_changes_of_others() {
    run_regression_from(FIRST_LOOP_SEED, &[Ending::StartedOver], |case| {
        hosts(case, 4, 2, 2);
        with_spares(case, 0);
        with_checkpoints(case);
        let lingers = Kind::Notice(Departure::Handled(Duration::from_millis(900)));
        let gap = 300 + some_time(case, 100).as_millis() as u64 * 5;
        case.schedule = vec![at_once(lingers, 0, ms(2000)), then(gap, SIGTERM, 2, ms(6000))];
    })
    .reach(&[SAVES]);
}

/// No view can follow, so the ranks would wait in their calls for ever.
#[test]
fn ranks_give_up_an_attempt_that_cannot_end_in_order_to_save() {
    run_regression_from(FIRST_LOOP_SEED, &[Ending::StartedOver], |case| {
        hosts(case, 2, 1, 0);
        with_spares(case, 0);
        with_checkpoints(case);
        case.schedule =
            vec![amid_work(case, Kind::PowerCut, 0, ms(9000)), then(0, SIGTERM, 1, ms(3000))];
    })
    .reach(&[
        "has a rank give its attempt up, so that it can save",
        "a host may leave on a signal",
    ]);
}

#[test]
fn a_job_starts_without_a_host_and_takes_it_in_later() {
    for size in [1, 2] {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            hosts(case, 4, size, 2);
            with_spares(case, 0);
            let down = at_once(Kind::PowerCut, size, ms(10_000));
            case.schedule = vec![PlannedFault { trigger: Trigger::Launch, ..down }];
        })
        .without_a_formation()
        .reach(&["the job starts without some of its hosts"]);
    }
}

/// The others come back with empty disks.
#[test]
fn hosts_that_have_all_booted_wait_for_the_absent_one_that_has_the_state() {
    for (max_missing, spares) in [(1, 0), (0, 1)] {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            hosts(case, 4, 1, max_missing);
            with_spares(case, spares);
            case.schedule = vec![at_once(Kind::PauseHost, 0, ms(14_000))];
            case.schedule.extend((1..4 + spares).map(|it| then(0, Kind::PowerCut, it, ms(1000))));
        })
        .reach(&["KillHost during PauseHost"]);
    }
}

/// Either half is enough to commit, and with its spare is home to most ranks.
#[test]
fn of_two_halves_neither_starts() {
    for seed in FIRST_LOOP_SEED..FIRST_LOOP_SEED + SEEDS / 5 {
        let run = run_adjusted(seed, None, |case| {
            hosts(case, 4, 1, 2);
            with_spares(case, 2);
            let split = at_once(Kind::Split(0b010011), 0, ms(15_000));
            case.schedule =
                vec![PlannedFault { trigger: Trigger::Launch, delay: Duration::ZERO, ..split }];
        });
        let is_right = run.outcome == Ok(Ending::Finished) && run.missing[0].is_empty();
        assert!(is_right, "\nbroken: OneRun in a regression case\nseed {seed}: {run:?}");
    }
}
