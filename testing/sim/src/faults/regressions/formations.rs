//! Runs that can't go on, and the runs that follow them.

use super::*;
use crate::faults::draw::Reach;
use crate::faults::launchers::launch;
use crate::world::Launchers;

const NEWEST: &str = "a run goes on from the newest state";
const SPARE: &str = "a host runs another's place";

/// One rank a host, in replicas of `size` if the job is transactional.
pub(super) fn hosts(case: &mut Case, count: u32, size: u32, max_missing: u32) {
    let ranks = Vec::from_iter(0..count);
    reshape(case, &Vec::from_iter(ranks.chunks(1)), max_missing);
    let settings = &mut case.cluster.settings;
    settings.replica_size = settings.replica_size.map(|_| size);
    // The digits that remain of the seed's own draw are for `some_time`.
    let patience =
        Duration::from_micros(1_000_000 + settings.patience.as_micros() as u64 % 100_000);
    (settings.patience, settings.max_slowdown) = (patience, None);
    case.program.compute = Duration::from_millis(100);
}

/// Launchers that may go back, but never give up on a silent host.
pub(super) fn with_spares(case: &mut Case, spares: u32) -> &mut Launchers {
    let (host_timeout, give_up_after) = (Duration::from_secs(3), Duration::from_secs(3600));
    let launchers =
        Launchers { spares, host_timeout, give_up_after, restarts_ranks: true, restarts_job: true };
    launch(case, launchers);
    case.cluster.launchers.as_mut().expect("it has just got them")
}

/// A fault that begins `delay_ms` after the one before it.
pub(super) fn then(delay_ms: u64, kind: Kind, host: u32, length: Option<Duration>) -> PlannedFault {
    PlannedFault { length, ..then_for_long(delay_ms, kind, host) }
}

/// A fault that strikes while the votes for an iteration travel. They take so long that often only some hosts have all.
fn amid_votes(case: &mut Case, kind: Kind, host: u32, length: Option<Duration>) -> PlannedFault {
    let delay = some_time(case, 80);
    (case.cluster.topology.jitter, case.program.compute_jitter) =
        (Duration::from_millis(20), Duration::ZERO);
    PlannedFault { trigger: Trigger::Vote(2), delay, ..at_once(kind, host, length) }
}

fn run_transactional(adjust: impl Fn(&mut Case)) -> Runs {
    run_regression_from(FIRST_LOOP_SEED, &[], adjust)
}

#[test]
fn half_of_the_hosts_lose_power_and_boot_again() {
    for is_launched in [false, true] {
        run_transactional(|case| {
            hosts(case, 4, 2, 2);
            if is_launched {
                with_spares(case, 0);
            }
            case.schedule = vec![
                amid_votes(case, Kind::PowerCut, 2, ms(3000)),
                then(0, Kind::PowerCut, 3, ms(5000)),
            ];
        })
        .reach(&[NEWEST]);
    }
}

#[test]
fn every_agent_dies_while_the_ranks_vote() {
    for is_launched in [false, true] {
        run_transactional(|case| {
            hosts(case, 4, 4, 0);
            if is_launched {
                with_spares(case, 1);
            }
            case.schedule = vec![amid_votes(case, Kind::KillAgent, 0, ms(1))];
            case.schedule.extend((1..4).map(|host| then(0, Kind::KillAgent, host, ms(1))));
        })
        .reach(&[NEWEST, "a formation applies a pending vote"]);
    }
}

#[test]
fn a_spare_replaces_one_of_two_hosts() {
    run_transactional(|case| {
        hosts(case, 2, 1, 0);
        with_spares(case, 1);
        case.schedule = vec![amid_votes(case, Kind::PowerCut, 0, None)];
    })
    .reach(&[NEWEST, SPARE, "the job must get over its dead hosts by itself"]);
}

#[test]
fn a_plain_job_goes_on_after_half_of_its_hosts_have_died_before_a_witness() {
    let deaths = [
        (Kind::Drain, None),
        (Kind::Drain, ms(2000)),
        (Kind::KillAgent, ms(1)),
        (Kind::PowerCut, ms(2000)),
    ];
    for half in [1, 2] {
        for (kind, length) in deaths {
            run_regression_from(0, &[], |case| {
                hosts(case, 2 * half, 1, 0);
                with_spares(case, if length.is_none() { half } else { 0 }).restarts_job = false;
                case.schedule = vec![at_once(kind, 0, length)];
                case.schedule.extend((1..half).map(|host| then(0, kind, host, length)));
            })
            .reach(&["a voter's death has a witness"]);
        }
    }
}

#[test]
fn a_spare_takes_a_place_in_a_running_job_and_the_old_host_wakes() {
    run_regression_allowing(&[Ending::StartedOver], |case| {
        hosts(case, 4, 2, 2);
        with_spares(case, 2);
        case.schedule = vec![at_once(Kind::PauseHost, 1, ms(12_000))];
    })
    .reach(&[SPARE, "a launcher kills a rank: Moved"]);
}

/// The launchers restart those ranks, so their agents stay, and no run has to form.
#[test]
fn ranks_crash_on_half_of_the_hosts_while_the_rest_are_paused() {
    run_regression(|case| {
        hosts(case, 4, 1, 2);
        with_spares(case, 0).restarts_job = false;
        case.schedule =
            vec![at_once(Kind::PauseHost, 2, ms(25_000)), then(0, Kind::PauseHost, 3, ms(25_000))];
        case.schedule.extend([0, 1].map(|host| then(0, Kind::KillRank, host, ms(3000))));
    })
    .reach(&["a rank's fate is Restart", "no majority answers"]);
}

/// No view has recorded the commits since those ranks closed, and the only agent that knew of them dies.
#[test]
fn a_job_has_not_finished_just_because_some_replicas_closed_long_ago() {
    run_transactional(|case| {
        hosts(case, 3, 1, 2);
        case.schedule = vec![
            at_once(Kind::CloseRank, 1, ms(6000)),
            then(0, Kind::CloseRank, 2, ms(6000)),
            then(1000, Kind::KillAgent, 0, ms(1)),
        ];
    })
    .reach(&[NEWEST]);
}

/// A dead agent's machine gives the same answers as the firewall.
#[test]
fn the_only_holder_of_a_shard_outlasts_a_long_firewall() {
    for spares in [None, Some(0), Some(2)] {
        run_transactional(|case| {
            hosts(case, 3, 3, 0);
            spares.map(|spares| with_spares(case, spares));
            case.schedule = vec![at_once(Kind::Reject(Reach::Host), 1, ms(12_000))];
        })
        .reach(&["begins to offer", "an agent that refused a connection is heard again"]);
    }
}

#[test]
fn spares_that_are_cut_off_leave_a_healthy_job_alone() {
    for seed in (0..SEEDS / 2).flat_map(|seed| [seed, FIRST_LOOP_SEED + seed]) {
        let run = run_adjusted(seed, None, |case| {
            hosts(case, 2, 1, (seed % 2) as u32);
            with_spares(case, 3).give_up_after = Duration::from_secs(5);
            case.schedule = vec![at_once(Kind::SparesCutOff, 0, ms(20_000))];
        });
        let is_right = run.outcome == Ok(Ending::Finished) && run.early_views == 1;
        assert!(is_right, "\nbroken: OneRun in a regression case\nseed {seed}: {run:?}");
    }
}

/// Host 0 has the only replica that takes part, so it commits alone, while all others could fill every place.
#[test]
fn no_run_forms_while_the_absent_are_enough_to_commit() {
    run_transactional(|case| {
        hosts(case, 3, 1, 2);
        with_spares(case, 2).give_up_after = Duration::from_secs(5);
        case.schedule = vec![
            at_once(Kind::KillRank, 1, ms(3000)),
            then(0, Kind::KillRank, 2, ms(3000)),
            then(1000, Kind::FullIsolation, 0, ms(20_000)),
        ];
    })
    .reach(&["Cut during KillRank"]);
}

/// Hosts 0 and 1 are too few to commit, but they are most of a view of three. So they can take in a spare that has booted.
#[test]
fn no_run_forms_while_the_absent_are_enough_to_change_a_view() {
    run_transactional(|case| {
        hosts(case, 4, 1, 1);
        with_spares(case, 2).give_up_after = Duration::from_secs(4);
        case.schedule = vec![
            at_once(Kind::PowerCut, 3, ms(3000)),
            then(2000, Kind::Split(0b000011), 0, ms(12_000)),
            then(11_900, Kind::PowerCut, 5, ms(500)),
            then(0, Kind::Split(0b100011), 0, ms(12_000)),
        ];
    })
    .reach(&["a view evicts a dead host", SPARE]);
}

/// Host 1 has consented to a run with the spare, and is cut off from that just as host 0 wakes.
#[test]
fn a_host_that_has_consented_does_not_return_while_the_plan_may_start() {
    run_transactional(|case| {
        hosts(case, 2, 1, 0);
        with_spares(case, 1);
        case.cluster.topology.delay = Duration::from_millis(2);
        let (trigger, delay) = (Trigger::Consent { count: 1, heals: true }, some_time(case, 4));
        let split = PlannedFault { trigger, delay, ..at_once(Kind::Split(0b011), 1, ms(8000)) };
        case.schedule = vec![at_once(Kind::PauseHost, 0, ms(20_000)), split];
    })
    .reach(&[NEWEST, SPARE]);
}

/// Hosts 0 and 1 commit without host 2. Then host 0 forgets that, and host 1 is out of reach.
#[test]
fn a_host_that_has_booted_does_not_vouch_for_an_old_state() {
    run_transactional(|case| {
        hosts(case, 3, 1, 1);
        with_spares(case, 0);
        case.schedule = vec![
            at_once(Kind::PauseHost, 2, ms(4000)),
            then(3500, Kind::PauseHost, 1, ms(15_000)),
            then(0, Kind::PowerCut, 0, ms(1000)),
        ];
    })
    .reach(&["a view evicts a live host", "a new run begins"]);
}

#[test]
fn a_job_goes_back_once_it_has_waited_for_a_silent_holder() {
    run_regression_from(FIRST_LOOP_SEED, &[Ending::StartedOver], |case| {
        hosts(case, 3, 3, 0);
        with_spares(case, 1).give_up_after = Duration::from_secs(6);
        case.schedule = vec![at_once(Kind::FullIsolation, 1, ms(20_000))];
    })
    .reach(&[
        "the job gives up a state that lives out of reach",
        "a run goes back to nothing",
        SPARE,
    ]);
}

#[test]
fn a_job_that_has_lost_a_shard_goes_back_or_says_so() {
    for (restarts_job, ending, mark) in [
        (true, Ending::StartedOver, "a run goes back to nothing"),
        (false, Ending::StateLost, "a rank gets StateLost"),
    ] {
        run_regression_from(FIRST_LOOP_SEED, &[ending], |case| {
            hosts(case, 4, 2, 2);
            with_spares(case, 1).restarts_job = restarts_job;
            case.schedule =
                vec![at_once(Kind::KillRank, 1, ms(500)), then(0, Kind::KillRank, 3, ms(500))];
        })
        .reach(&[mark]);
    }
}

#[test]
fn without_restart_job_a_last_copy_on_a_silent_host_is_never_given_up() {
    run_transactional(|case| {
        hosts(case, 4, 2, 0);
        let launchers = with_spares(case, 1);
        (launchers.restarts_job, launchers.give_up_after) = (false, Duration::from_secs(3));
        case.schedule =
            vec![at_once(Kind::PauseHost, 1, ms(15_000)), then(0, Kind::KillRank, 3, ms(500))];
    })
    .reach(&["begins to offer"]);
}

#[test]
fn spares_replace_hosts_that_are_enough_to_commit_once_those_are_evicted() {
    run_transactional(|case| {
        hosts(case, 4, 2, 2);
        with_spares(case, 2);
        case.schedule = vec![at_once(Kind::PowerCut, 0, None), then(0, Kind::PowerCut, 1, None)];
    })
    .reach(&["an operator evicts dead hosts", NEWEST, SPARE]);
}

#[test]
fn a_rank_that_hangs_is_replaced() {
    for max_missing in [0, 2] {
        run_transactional(|case| {
            hosts(case, 4, 2, max_missing);
            with_spares(case, 0);
            case.schedule = vec![at_once(Kind::HangRank, 1, None)];
        })
        .reach(&["a launcher kills a rank: Hung"]);
    }
}

/// Its replica is out, so no step ever waits for it.
#[test]
fn a_rank_that_hangs_while_the_job_finishes_without_it_is_killed() {
    run_transactional(|case| {
        hosts(case, 4, 2, 2);
        with_spares(case, 0);
        case.schedule = vec![at_once(Kind::PowerCut, 0, None), then(4000, Kind::HangRank, 1, None)];
    })
    .reach(&["a launcher kills a rank: Hung"]);
}

#[test]
fn of_two_holders_that_hang_one_is_left_alive() {
    run_transactional(|case| {
        hosts(case, 4, 2, 2);
        with_spares(case, 0);
        case.schedule =
            vec![at_once(Kind::HangRank, 1, ms(15_000)), then(0, Kind::HangRank, 3, ms(15_000))];
    })
    .reach(&["HangRank during HangRank"]);
}

#[test]
fn a_hung_rank_is_left_alive_once_the_other_holder_has_closed() {
    run_transactional(|case| {
        hosts(case, 2, 1, 1);
        with_spares(case, 0).host_timeout = Duration::from_secs(9);
        case.schedule = vec![
            at_once(Kind::PauseRank, 1, ms(16_000)),
            // Its host has just wedged, in order to drop the paused rank.
            PlannedFault { trigger: Trigger::Logged(4), ..then(0, Kind::CloseRank, 0, ms(12_000)) },
        ];
    })
    .reach(&["CloseRank during PauseRank"]);
}

#[test]
fn a_plain_job_starts_again_whichever_host_it_loses() {
    for (kind, host, length) in
        [(Kind::KillRank, 1, ms(1)), (Kind::PowerCut, 0, None), (Kind::Drain, 2, None)]
    {
        run_regression_from(0, &[Ending::StartedOver], |case| {
            hosts(case, 3, 1, 0);
            with_spares(case, 1).restarts_ranks = false;
            case.schedule = vec![at_once(kind, host, length)];
        })
        .reach(&["a plain job starts again", "a launcher kills a rank: WentBack"]);
    }
}

#[test]
fn a_rank_that_closes_and_then_fails_is_restarted() {
    run_transactional(|case| {
        hosts(case, 2, 1, 0);
        with_spares(case, 0);
        case.schedule = vec![at_once(Kind::CloseRank, 1, ms(4000))];
    })
    .reach(&["a rank's fate is Restart"]);
}
