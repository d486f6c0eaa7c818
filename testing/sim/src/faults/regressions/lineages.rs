//! Hosts that come back, with no memory or with an old one, to a job that has gone on without them.

use super::formations::{hosts, then, with_spares};
use super::*;

const WENT_BACK: [Ending; 1] = [Ending::StartedOver];

/// Each side has heard both hosts leave, and only one come back.
#[test]
fn hosts_that_left_and_boot_on_both_sides_of_a_split_make_no_second_run() {
    run_regression_from(FIRST_LOOP_SEED, &[], |case| {
        hosts(case, 4, 1, 2);
        with_spares(case, 0).give_up_after = Duration::from_secs(4);
        case.schedule = vec![
            at_once(Kind::Drain, 1, ms(9000)),
            then(1000, Kind::Drain, 3, ms(8000)),
            then(7000, Kind::Split(0b0011), 0, ms(15_000)),
        ];
    })
    .reach(&["a run forms without some place", "Cut during Drain"]);
}

/// Host 3 has seen the job start again, so its generation and its count of restarts exceed those of the booted hosts.
#[test]
fn a_host_that_was_given_up_does_not_take_the_job_back() {
    for (places, max_missing) in [(4, 1), (3, 0)] {
        run_regression_from(FIRST_LOOP_SEED, &WENT_BACK, |case| {
            hosts(case, places, 1, max_missing);
            with_spares(case, 4 - places).give_up_after = Duration::from_secs(4);
            case.schedule = vec![at_once(Kind::KillRank, 0, ms(1))];
            case.schedule.extend((1..places).map(|host| then(0, Kind::KillRank, host, ms(1))));
            case.schedule.push(then(5000, Kind::FullIsolation, 3, ms(16_000)));
            case.schedule.extend((0..3).map(|host| then(0, Kind::PowerCut, host, ms(1000))));
        })
        .reach(&["discards a past that the job has given up"]);
    }
}

/// The same, but the booted hosts are stalled when they meet it, so a formation has to choose.
#[test]
fn a_formation_prefers_the_lineage_with_enough_hosts_to_greater_numbers() {
    run_regression_from(FIRST_LOOP_SEED, &WENT_BACK, |case| {
        hosts(case, 4, 1, 1);
        with_spares(case, 0).give_up_after = Duration::from_secs(4);
        case.schedule = vec![at_once(Kind::KillAgent, 0, ms(1))];
        case.schedule.extend((1..4).map(|host| then(0, Kind::KillAgent, host, ms(1))));
        case.schedule.push(then(5000, Kind::FullIsolation, 3, ms(16_000)));
        case.schedule.extend((0..3).map(|host| then(0, Kind::PowerCut, host, ms(1000))));
        case.schedule.push(then(15_900, Kind::KillAgent, 0, ms(1)));
        case.schedule.extend((1..3).map(|host| then(0, Kind::KillAgent, host, ms(1))));
    })
    .reach(&["the offers are of several lineages"]);
}

/// The run of hosts 0 to 2 has a view of three, which two can change. Those must not be passed over, though the job has six.
#[test]
fn no_run_forms_without_most_of_a_view_that_has_only_half_of_the_places() {
    run_regression_from(FIRST_LOOP_SEED, &WENT_BACK, |case| {
        hosts(case, 6, 1, 3);
        with_spares(case, 0).give_up_after = Duration::from_secs(3);
        case.schedule = vec![
            at_once(Kind::Drain, 3, ms(7000)),
            then(0, Kind::Drain, 4, ms(7000)),
            then(0, Kind::Drain, 5, ms(7000)),
            then(6000, Kind::Split(0b000011), 0, ms(12_000)),
            then(0, Kind::PowerCut, 2, ms(500)),
            then(11_900, Kind::PowerCut, 5, ms(500)),
            then(0, Kind::Split(0b100011), 0, ms(10_000)),
        ];
    })
    .reach(&["a run forms without some place", "Cut during Drain"]);
}

/// Host 1's new agent begins a term before any view has retired the spare.
#[test]
fn a_spare_that_has_just_left_stalls_no_later_formation() {
    run_regression_from(0, &WENT_BACK, |case| {
        hosts(case, 2, 1, 1);
        with_spares(case, 1);
        case.schedule = vec![
            at_once(Kind::Drain, 2, None),
            then(10, Kind::KillRank, 0, ms(4000)),
            then(500, Kind::KillHost, 1, ms(400)),
        ];
    })
    .reach(&["a plain job starts again"]);
}

/// It has to be an elector by then, since the host that has left could commit alone.
#[test]
fn a_spare_that_has_booted_takes_over_from_the_only_host_that_is_left() {
    let runs = run_regression_from(FIRST_LOOP_SEED, &WENT_BACK, |case| {
        hosts(case, 1, 1, 0);
        with_spares(case, 1);
        case.schedule =
            vec![at_once(Kind::PowerCut, 1, ms(500)), then(5000, Kind::Drain, 0, ms(15_000))];
    });
    runs.reach(&["asks to make a spare an elector", "a host runs another's place"]);
}
