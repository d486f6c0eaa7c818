//! Faults that must not cost the work which is under way.

use super::*;
use crate::program::Lateness;
use crate::rank::Exception;

const REDONE: &str = "sim: a step is done again after part of its result has come";
const WAITS: &str = "a view change waits for the steps under way";

impl Runs {
    fn never(self, mark: &str) -> Runs {
        let run = self.0.iter().position(|marks| marks.contains_key(mark));
        assert!(run.is_none(), "\nbroken: Progress in a regression case\nrun {run:?}: {mark}");
        self
    }
}

/// A plain job whose steps take about a second, and whose last rank is killed `after_ms` into one.
fn kill_in_a_long_step(case: &mut Case, hosts: &[&[u32]], after_ms: u64) {
    let away = Duration::from_millis(2500) + some_time(case, 1000);
    reshape(case, hosts, 1);
    let Case { cluster, program, schedule } = case;
    let rails = cluster.topology.rails as f64;
    cluster.topology.nic_bytes_per_s.fill(3e6 / rails);
    (cluster.settings.patience, cluster.settings.max_slowdown) = (Duration::from_secs(10), None);
    program.cycle[0].calls[0].signature.count = 500_000;
    (program.copy_chunk_bytes, program.copy_bytes_per_s) = (1 << 17, 1e10);
    (program.compute, program.compute_jitter) = (Duration::from_millis(100), Duration::ZERO);
    let (host, rank) = (hosts.len() as u32 - 1, cluster.settings.world_size - 1);
    *schedule = vec![PlannedFault {
        trigger: Trigger::Call(rank, 0, 2),
        delay: Duration::from_millis(after_ms),
        rank: Some(rank),
        ..at_once(Kind::KillRank, host, Some(away))
    }];
}

#[test]
fn neither_a_crash_nor_a_return_throws_a_step_away() {
    // In the second layout the rank returns on a host that takes no part in the open step.
    for last in [&[3, 4][..], &[3]] {
        run_regression_from(0, &[], |case| {
            kill_in_a_long_step(case, &[&[0], &[1], &[2], last], 600)
        })
        .never(REDONE)
        .reach(&[WAITS, "a view drops a rank that has gone", "a view admits a rank"]);
    }
}

#[test]
fn a_step_is_done_again_without_a_rank_that_dies_as_it_writes_its_input() {
    run_regression_from(0, &[], |case| {
        kill_in_a_long_step(case, &[&[0], &[1], &[2, 3]], 1200);
        case.program.copy_bytes_per_s = 1e6;
    })
    .reach(&[REDONE, "a view drops a rank that has gone"]);
}

const GOES_ON: &str = "an attempt goes on";

/// Four replicas of two hosts. Each body makes many sums inside its replica, and then one across all.
fn sum_inside_and_then_across(case: &mut Case) {
    let ranks = Vec::from_iter(0..8);
    reshape(case, &Vec::from_iter(ranks.chunks(1)), 4);
    (case.cluster.settings.replica_size, case.cluster.settings.max_slowdown) = (Some(2), None);
    case.cluster.topology.delay = Duration::from_millis(3);
    let replica = |ranks: &[u32]| Group { ranks: ranks.into(), name: "replica".into() };
    case.program.groups.extend(ranks.chunks(2).map(replica));
    let order = [[1, 2, 3, 4].repeat(14), vec![0]].concat();
    let calls = order.into_iter().flat_map(|group| round_of(case, group).calls).collect();
    case.program.cycle[0].calls = calls;
}

fn kill_in_the_third_body(case: &Case, rank: u32) -> PlannedFault {
    let (trigger, delay) = (Trigger::Call(0, 1, 2), some_time(case, 20));
    PlannedFault { trigger, delay, ..at_once(Kind::KillRank, rank, ms(1000)) }
}

#[test]
fn a_crash_before_the_first_sum_across_replicas_aborts_nothing() {
    let run = |seed| {
        let run = run_adjusted(seed, None, |case| {
            sum_inside_and_then_across(case);
            case.program.training.iter_mut().for_each(|it| it.reads_members = false);
            case.schedule = vec![kill_in_the_third_body(case, 7)];
        });
        let is_right = run.outcome == Ok(Ending::Finished) && run.aborts == 0;
        assert!(is_right, "\nbroken: Progress in a regression case\nseed {seed}: {run:?}");
        run.marks
    };
    Runs((FIRST_LOOP_SEED..FIRST_LOOP_SEED + SEEDS).map(run).collect())
        .reach(&[GOES_ON, "keeping results that may have been released elsewhere"]);
}

#[test]
fn an_attempt_that_goes_on_meets_a_second_fault() {
    let with = |kind: Kind, length_ms| {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            sum_inside_and_then_across(case);
            let delay = Duration::from_millis(20) + some_time(case, 53);
            let second = at_once(kind, 2, ms(length_ms));
            let second = PlannedFault { trigger: Trigger::PreviousBegins, delay, ..second };
            case.schedule = vec![kill_in_the_third_body(case, 7), second];
        })
    };
    with(Kind::KillRank, 1000).reach(&[GOES_ON, "KillRank during KillRank"]);
    with(Kind::Raise(Exception::InBody), 1).reach(&[GOES_ON, "an attempt can't go on after all"]);
    with(Kind::NoMemory, 30).reach(&["a step fails that may have succeeded in the last view"]);
}

#[test]
fn a_stopped_rank_reads_its_members_or_votes_before_it_hears_that_they_have_changed() {
    for calls in [0, 1] {
        run_regression_from(FIRST_LOOP_SEED, &[], |case| {
            reshape(case, &[&[0], &[1], &[2]], 1);
            case.cluster.settings.patience = Duration::from_secs(2);
            case.program.cycle[0].calls.truncate(calls);
            case.program.training.iter_mut().for_each(|it| it.reads_members = true);
            (case.program.compute, case.program.compute_jitter) =
                (ms(150).unwrap(), Duration::ZERO);
            // It wakes with its computing done, and the news unread.
            let pause = at_once(Kind::PauseRank, 0, ms(500));
            let pause =
                PlannedFault { trigger: Trigger::Round(2), delay: ms(120).unwrap(), ..pause };
            case.schedule = vec![pause, then_for_long(200, Kind::KillRank, 2)];
            let late = Lateness { ranks: vec![1], rounds: 3..4, delay: Duration::from_secs(1) };
            case.program.lateness.insert(usize::MAX, late);
        })
        .reach(&["a rank has counted on the old members of its attempt"]);
    }
}
