//! Hosts with little or no spare memory, whose peers must hold frames back and send dropped ones again.

use super::*;
use crate::memory::Budget;

const DROPS: &str = "dropping leaves for lack of memory";
const TURNS_AWAY: &str = "no room for a step that no rank here has called";

/// Four hosts, of which the last is late for a while. Their windows hold one slice, and a call has many.
fn four_tight_hosts(case: &mut Case) {
    reshape(case, &[&[0], &[1], &[2], &[3]], 1);
    case.program.cycle[0].calls[0].signature.count = 100_000;
    case.cluster.settings.max_slowdown = None;
    case.cluster.topology.nic_bytes_per_s.fill(3e7);
    let spare_bytes = [0, 20_000, 100_000][some_time(case, 1).as_micros() as usize % 3];
    case.cluster.budgets = vec![Budget { spare_bytes, window_bytes: 0 }];
    case.schedule = vec![at_once(Kind::Late, 3, ms(200))];
}

/// These cases move many frames, so they run a tenth of the usual seeds of each kind.
fn run_some(first_seeds: &[u64], adjust: impl Fn(&mut Case)) -> Runs {
    let run = |seed| {
        let run = run_adjusted(seed, None, &adjust);
        let rule = run.outcome.as_ref().map_or_else(|it| it.rule, |_| Rule::Progress);
        let is_right = run.outcome == Ok(Ending::Finished);
        assert!(is_right, "\nbroken: {rule:?} in a regression case\nseed {seed}: {run:?}");
        run.marks
    };
    Runs(first_seeds.iter().flat_map(|&it| it..it + SEEDS / 10).map(run).collect())
}

/// The first group fills the budget while it waits for rank 3, which calls only once the second group's step has ended.
#[test]
fn a_group_that_has_filled_the_budget_does_not_stop_another() {
    let runs = run_some(&[0, FIRST_LOOP_SEED], |case| {
        four_tight_hosts(case);
        case.program.groups.push(Group { ranks: [0, 1, 2].into(), name: "the prompt".into() });
        let other = round_of(case, 1).calls;
        let round = &mut case.program.cycle[0];
        round.calls.extend(other);
        round.window = 2;
    });
    runs.reach(&[DROPS]);
}

#[test]
fn slices_move_to_full_hosts_and_a_path_dies() {
    let runs = run_some(&[0, FIRST_LOOP_SEED], |case| {
        four_tight_hosts(case);
        let slow = PlannedFault { trigger: Trigger::Round(4), ..at_once(Kind::SlowNic, 1, None) };
        let then = |kind, host| PlannedFault { length: ms(400), ..then_for_long(30, kind, host) };
        case.schedule = vec![slow, then(Kind::Late, 3), then(Kind::DeadPath, 2)];
    });
    runs.reach(&[DROPS, "a slice has pushed others out of the window"]);
}

#[test]
fn rows_sums_wait_for_full_hosts_while_top_rows_move() {
    let runs = run_some(&[0, FIRST_LOOP_SEED], |case| {
        tops::slow_first_rack(case);
        case.cluster.budgets = vec![Budget { spare_bytes: 20_000, window_bytes: 60_000 }];
        case.schedule = vec![at_once(Kind::Late, 5, ms(200)), then_for_long(9, Kind::SlowNic, 3)];
    });
    runs.reach(&[DROPS, tops::MOVED]);
}

/// Host 2 hears of the view after its peers have begun the step again.
#[test]
fn frames_that_come_before_their_view_are_dropped_and_sent_again() {
    let runs = run_some(&[0, FIRST_LOOP_SEED], |case| {
        four_tight_hosts(case);
        case.cluster.overtaking = Duration::from_millis(3);
        case.schedule = vec![at_once(Kind::Delay, 2, None), at_once(Kind::KillRank, 3, ms(200))];
    });
    runs.reach(&["asking again for a frame that came too early"]);
}

#[test]
fn copies_wait_at_their_sources_until_a_late_rank_calls() {
    use Collective::*;
    for collective in [Broadcast { root: 0 }, AllGather, AllToAll, Gather { root: 3 }] {
        // A gather across replicas is no part of a training loop.
        let runs = run_some(&[0], |case| {
            four_tight_hosts(case);
            let mut copies = round_of(case, 0).calls;
            copies[0].signature = Signature::new(collective, DataType::F32, 20_000);
            let round = &mut case.program.cycle[0];
            round.calls[0].signature.count = 10;
            round.calls.splice(..0, [copies.clone(), copies].concat());
            round.window = 3;
        });
        runs.reach(&[TURNS_AWAY]);
    }
}
