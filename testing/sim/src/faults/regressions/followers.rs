//! A replica that was left out replays what it has missed, and returns while the others go on.

use super::*;
use crate::faults::followers::give_hooks;
use crate::faults::launchers::launch;
use crate::faults::run::Run;
use crate::memory::Budget;
use crate::program::Hooks;
use crate::rank::Exception;
use crate::world::Launchers;

const REPLAYS: &str = "a follower replays";
const LOADS: &str = "a follower loads a snapshot";
const IS_BACK: &str = "a follower is back, with no heal";
const STEPS_OUT: &str = "can't catch up, and steps out";
const GIVES_UP: &str = "a follower gives up, and asks to be healed";
const GOES_BACK: &str = "a run goes back to an older state";
const HEALS: &str = "state moves";
const IS_PAUSED: &str = "PauseRank during ResetLanes";
const RECORD_BYTES: u64 = 100_000;

/// So many replicas of hosts with one rank each, whose iterations take 200 ms. One replica may be out.
fn replicas(case: &mut Case, count: u32, size: u32) {
    let ranks = Vec::from_iter(0..count * size);
    reshape(case, &Vec::from_iter(ranks.chunks(1)), size);
    let settings = &mut case.cluster.settings;
    (settings.replica_size, settings.max_slowdown) = (Some(size), None);
    settings.patience = ms(400).unwrap();
    (case.cluster.topology.delay, case.cluster.topology.jitter) = (ms(1).unwrap(), ms(1).unwrap());
    let program = &mut case.program;
    (program.compute, program.compute_jitter) = (ms(200).unwrap(), ms(5).unwrap());
    give_hooks(case, Hooks { record_bytes: RECORD_BYTES, failures: 0 }, 3);
    let training = case.program.training.as_mut().expect("its seed is of a transactional job");
    (training.load, training.update) = (training.load / 4, training.update / 4);
    (training.reads_members, training.keeps_first_result) = (false, false);
    case.schedule.clear();
}

fn has(run: &Run, mark: &str) -> bool {
    run.marks.keys().any(|it| it.ends_with(mark))
}

/// Every run must finish, and be right.
fn run(adjust: impl Fn(&mut Case), is_right: impl Fn(&Run) -> bool) -> Runs {
    run_to(Ending::Finished, adjust, is_right)
}

/// The same, but a run may also come to this `ending`.
fn run_to(ending: Ending, adjust: impl Fn(&mut Case), is_right: impl Fn(&Run) -> bool) -> Runs {
    let run = |seed| {
        let run = run_adjusted(seed, None, &adjust);
        let rule = run.outcome.as_ref().err().map_or(Rule::Progress, |it| it.rule);
        let is_right = [Ok(Ending::Finished), Ok(ending)].contains(&run.outcome) && is_right(&run);
        assert!(is_right, "\nbroken: {rule:?} in a regression case\nseed {seed}: {run:?}");
        run.marks
    };
    Runs((FIRST_LOOP_SEED..FIRST_LOOP_SEED + 24).map(run).collect())
}

/// Stops this rank's process, or its whole host, as the others begin to compute.
fn pause(kind: Kind, host: u32, round: u64, length_ms: u64) -> PlannedFault {
    let (trigger, delay) = (Trigger::Vote(round), ms(100).unwrap());
    PlannedFault { trigger, delay, rank: Some(host), ..at_once(kind, host, ms(length_ms)) }
}

#[test]
fn a_late_replica_returns_by_records_alone_and_aborts_nothing() {
    for (size, kind) in [(1, Kind::PauseRank), (2, Kind::PauseRank), (1, Kind::PauseHost)] {
        let adjust = |case: &mut Case| {
            replicas(case, 4, size);
            case.schedule = vec![pause(kind, 1, 4, 1500)];
        };
        let is_right = |run: &Run| has(run, IS_BACK) && !has(run, LOADS) && run.aborts == 0;
        run(adjust, |run| is_right(run) && !has(run, HEALS)).reach(&[REPLAYS, IS_BACK]);
    }
}

#[test]
fn a_newcomer_loads_a_snapshot_while_the_others_go_on() {
    for size in [1, 2] {
        let adjust = |case: &mut Case| {
            replicas(case, 3, size);
            case.schedule = vec![pause(Kind::KillRank, 1, 4, 500)];
        };
        run(adjust, |run| has(run, LOADS) && !has(run, HEALS)).reach(&[LOADS, REPLAYS, IS_BACK]);
    }
}

/// Keepers have room for a snapshot and three records, and the pause lasts for twelve iterations.
#[test]
fn a_follower_whose_next_record_is_gone_takes_a_snapshot() {
    let adjust = |case: &mut Case| {
        replicas(case, 3, 1);
        case.cluster.budgets =
            vec![Budget { spare_bytes: 6 * RECORD_BYTES, window_bytes: 1 << 20 }];
        case.schedule = vec![pause(Kind::PauseHost, 1, 4, 3000)];
    };
    run(adjust, |run| has(run, LOADS)).reach(&[LOADS, IS_BACK]);
}

/// It must not take an iteration for each of the others to say so.
#[test]
fn ranks_that_make_no_records_are_healed() {
    let adjust = |case: &mut Case| {
        replicas(case, 24, 1);
        give_hooks(case, Hooks { record_bytes: RECORD_BYTES, failures: 100 }, 3);
        case.schedule = vec![pause(Kind::PauseRank, 1, 4, 1500)];
    };
    let is_soon = |run: &Run| run.steps <= 30;
    run(adjust, |run| !has(run, REPLAYS) && is_soon(run)).reach(&[GIVES_UP, HEALS]);
}

#[test]
fn nobody_follows_if_every_rank_is_in_every_sum() {
    let adjust = |case: &mut Case| {
        replicas(case, 3, 1);
        case.cluster.settings.max_missing = 0;
        case.schedule = vec![pause(Kind::PauseRank, 1, 4, 1500), pause(Kind::KillRank, 2, 6, 500)];
    };
    run(adjust, |run| !has(run, "a follower has an item")).reach(&[HEALS]);
}

/// Rank 2 returns to a stalled job, and its replica's other rank has been stopped for longer than records last. The job can't
/// spare that one, so no clock would drop it.
#[test]
fn a_rank_that_is_waited_for_and_cannot_catch_up_steps_out() {
    let adjust = |case: &mut Case| {
        replicas(case, 3, 2);
        case.cluster.budgets = vec![Budget { spare_bytes: 0, window_bytes: 1 << 20 }];
        let kill = PlannedFault { length: None, ..pause(Kind::KillRank, 5, 8, 0) };
        case.schedule = vec![pause(Kind::PauseRank, 2, 4, 2500), kill];
    };
    run(adjust, |_| true).reach(&[STEPS_OUT, HEALS]);
}

/// The others wait for the silent host inside an iteration, where they make no snapshot. They can go on without that host only
/// once the newcomer is in.
#[test]
fn a_newcomer_does_not_wait_for_a_snapshot_while_the_job_waits_for_it() {
    let adjust = |case: &mut Case| {
        replicas(case, 5, 1);
        case.schedule = vec![pause(Kind::KillRank, 1, 4, 1500), pause(Kind::PauseHost, 3, 6, 8000)];
    };
    run(adjust, |run| has(run, "sim: a view evicts a live host")).reach(&[HEALS]);
}

/// A record takes longer to fetch than an iteration does to run, and hundreds are kept.
#[test]
fn a_follower_that_is_no_quicker_than_the_job_gets_back_in() {
    let adjust = |case: &mut Case| {
        replicas(case, 3, 1);
        case.cluster.topology.nic_bytes_per_s.fill(4e5);
        case.program.cycle[0].calls[0].signature.count = 10;
        case.schedule = vec![pause(Kind::PauseRank, 1, 4, 1000)];
    };
    run(adjust, |_| true).reach(&[REPLAYS, IS_BACK]);
}

/// Rank 1 is left behind, and then both other hosts lose their state. So a new run begins from whatever rank 1 has.
fn lose_all_but_a_follower(case: &mut Case, pause_ms: u64, kill: Kind, trigger: Trigger) {
    replicas(case, 3, 1);
    case.cluster.settings.max_missing = 2;
    let (host_timeout, give_up_after) = (ms(8000).unwrap(), ms(8000).unwrap());
    let (restarts_ranks, restarts_job) = (true, true);
    launch(
        case,
        Launchers { spares: 0, host_timeout, give_up_after, restarts_ranks, restarts_job },
    );
    let kill = |host, trigger| PlannedFault { trigger, ..pause(kill, host, 0, 100) };
    let kills = [kill(0, trigger), kill(2, Trigger::PreviousBegins)];
    case.schedule = [pause(Kind::PauseRank, 1, 4, pause_ms)].into_iter().chain(kills).collect();
    case.schedule[2].delay = Duration::ZERO;
}

fn run_going_back(adjust: impl Fn(&mut Case)) -> Runs {
    run_to(Ending::StartedOver, adjust, |_| true)
}

#[test]
fn a_run_may_begin_from_a_state_that_a_follower_has_replayed() {
    let runs = run_going_back(|case| {
        lose_all_but_a_follower(case, 2500, Kind::KillRank, Trigger::Replaying);
        case.program.training.as_mut().unwrap().update = ms(60).unwrap();
    });
    runs.reach(&[REPLAYS, GOES_BACK]);
}

/// Its agent has fetched records, and the rank wakes just as that agent consents to the new run.
#[test]
fn a_follower_keeps_the_state_that_its_agent_has_offered() {
    let runs = run_going_back(|case| {
        lose_all_but_a_follower(case, 20_000, Kind::KillHost, Trigger::Vote(8));
        case.cluster.topology.delay = ms(10).unwrap();
        let trigger = Trigger::Consent { count: 1, heals: true };
        case.schedule.push(planned(Kind::Raise(Exception::VoteTimesOut), trigger, ms(1)));
    });
    runs.reach(&["a follower has an item", GOES_BACK]);
}

/// Iterations take 2 s among six replicas, so the grace is half a second. Rank 1 is late by so much in the fifth.
fn late_by(case: &mut Case, size: u32, late_ms: u64) {
    replicas(case, 6, size);
    (case.cluster.settings.patience, case.program.compute) = (ms(5000).unwrap(), ms(1950).unwrap());
    // It does nothing after the launch, but keeps the run from closing before the pause.
    let reset = planned(Kind::Reset, Trigger::Launch, ms(14_000));
    case.schedule = vec![reset, pause(Kind::PauseRank, 1, 4, 1900 + late_ms)];
}

#[test]
fn a_replica_is_left_out_after_a_fraction_of_an_iteration() {
    for size in [1, 2] {
        let is_right = |run: &Run| run.early_views == 3 && run.aborts == 0 && !has(run, HEALS);
        run(|case| late_by(case, size, 1200), is_right).reach(&["an attempt goes on", IS_BACK]);
    }
}

#[test]
fn a_replica_that_is_only_a_little_late_is_waited_for() {
    run(|case| late_by(case, 1, 400), |run| run.early_views == 1).reach(&[IS_PAUSED]);
}

/// The rank stops once it has had its first sum, so going on without it would throw an iteration away.
#[test]
fn a_replica_is_waited_for_longer_if_its_drop_would_abort_the_attempt() {
    let adjust = |case: &mut Case| {
        late_by(case, 1, 0);
        lengthen_iterations(case);
        let (trigger, delay) = (Trigger::Call(1, 0, 5), ms(40).unwrap());
        case.schedule[1] = PlannedFault { trigger, delay, ..pause(Kind::PauseRank, 1, 0, 1800) };
    };
    run(adjust, |run| run.early_views == 1).reach(&[IS_PAUSED]);
}

#[test]
fn a_rank_without_hooks_gets_all_of_patience() {
    let adjust = |case: &mut Case| {
        late_by(case, 1, 3500);
        case.program.training.as_mut().unwrap().hooks = None;
    };
    run(adjust, |run| run.early_views == 1).reach(&[IS_PAUSED]);
}

/// Each donor in turn would be dropped for the time that its copy takes.
#[test]
fn a_donor_is_not_left_out_for_making_a_snapshot() {
    let adjust = |case: &mut Case| {
        late_by(case, 1, 0);
        case.cluster.settings.max_missing = 3;
        case.program.training.as_mut().unwrap().load = ms(1500).unwrap();
        case.schedule[1] = pause(Kind::KillRank, 1, 4, 100);
    };
    run(adjust, |run| !has(run, "sim: a view drops a live rank")).reach(&[LOADS, IS_BACK]);
}

/// Rank 1 has asked to return by the time that rank 2 is dropped, in the next iteration.
#[test]
fn a_return_does_not_abort_the_attempt_that_another_drop_interrupts() {
    let adjust = |case: &mut Case| {
        late_by(case, 1, 1200);
        case.cluster.settings.max_missing = 2;
        case.schedule.push(pause(Kind::PauseRank, 2, 5, 3100));
    };
    let is_right = |run: &Run| run.aborts == 0 && run.missing.contains(&vec![1, 2]);
    run(adjust, is_right).reach(&["an attempt goes on", IS_BACK]);
}

/// If rank 1 were left out, rank 0's death would lose the state.
#[test]
fn a_little_lateness_does_not_leave_a_single_copy_of_the_state() {
    let adjust = |case: &mut Case| {
        replicas(case, 2, 1);
        case.cluster.settings.patience = ms(5000).unwrap();
        let (trigger, delay) = (Trigger::PreviousBegins, ms(1800).unwrap());
        let kill = PlannedFault { trigger, delay, ..pause(Kind::KillRank, 0, 0, 100) };
        case.schedule = vec![pause(Kind::PauseRank, 1, 4, 2500), kill];
    };
    run(adjust, |_| true).reach(&["KillRank during PauseRank"]);
}

/// Only one replica may be out. Rank 1 is, and has asked to return by the time that rank 2 has hung for `patience`.
#[test]
fn a_follower_takes_the_place_of_a_rank_that_hangs_while_it_is_out() {
    let adjust = |case: &mut Case| {
        replicas(case, 4, 1);
        case.schedule =
            vec![pause(Kind::PauseRank, 1, 4, 1200), pause(Kind::PauseRank, 2, 5, 8000)];
    };
    run(adjust, |run| run.missing[..4].contains(&vec![2])).reach(&["can't wait for the commit"]);
}
