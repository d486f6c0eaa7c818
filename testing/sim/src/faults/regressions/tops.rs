//! A rack behind a slow uplink, whose row passes its turns as the top row on while other things go wrong.

use super::*;

pub(super) const MOVED: &str = "passing slices to another top row";

/// Four racks of two hosts. The first rack's uplinks have a tenth of a NIC's rate.
pub(super) fn slow_first_rack(case: &mut Case) {
    reshape(case, &[&[0], &[1], &[2], &[3], &[4], &[5], &[6], &[7]], 2);
    case.program.cycle[0].calls[0].signature.count = 50_000;
    case.program.compute = Duration::ZERO;
    case.cluster.settings.max_slowdown = None;
    let topology = &mut case.cluster.topology;
    topology.nic_bytes_per_s.fill(1e8);
    topology.switches.racks = (0..8).map(|host| host / 2).collect();
    topology.switches.uplink_bytes_per_s = vec![2e8; 4 * topology.rails];
    topology.switches.uplink_bytes_per_s[..topology.rails].fill(1e7);
}

/// Every run must finish. In most, top rows must move, and in the same run the view must change.
fn run_with_moves(adjust: impl Fn(&mut Case)) {
    let seeds = [0, FIRST_LOOP_SEED].into_iter().flat_map(|first| first..first + SEEDS / 10);
    let (mut runs, mut reached) = (0, 0);
    for seed in seeds {
        let run = run_adjusted(seed, None, |case| {
            slow_first_rack(case);
            adjust(case);
        });
        let rule = run.outcome.as_ref().map_or_else(|it| it.rule, |_| Rule::Progress);
        let is_right = run.outcome == Ok(Ending::Finished);
        assert!(is_right, "\nbroken: {rule:?} in a regression case\nseed {seed}: {run:?}");
        runs += 1;
        reached += u32::from(run.views > 1 && run.marks.keys().any(|it| it.ends_with(MOVED)));
    }
    println!("top rows moved and the view changed in {reached} of {runs} runs");
    assert!(2 * reached > runs, "that is too few");
}

/// A host logs when it moves a top row, so this tends to strike that host while the news is on its way.
fn upon_a_move(kind: Kind, lines: u32, length: Option<Duration>) -> PlannedFault {
    let trigger = Trigger::Logged(lines);
    PlannedFault { delay: Duration::from_micros(10), ..planned(kind, trigger, length) }
}

#[test]
fn a_host_crashes_as_it_moves_top_rows() {
    run_with_moves(|case| {
        let jitter = at_once(Kind::Delay, 2, None);
        case.schedule = vec![jitter, upon_a_move(Kind::KillHost, 1, ms(300))];
    });
}

#[test]
fn lanes_break_and_a_rank_crashes_while_top_rows_move() {
    run_with_moves(|case| {
        case.schedule = vec![
            at_once(Kind::SlowNic, 3, None),
            upon_a_move(Kind::Reset, 1, ms(100)),
            upon_a_move(Kind::DeadPath, 2, ms(500)),
            upon_a_move(Kind::KillRank, 3, ms(100)),
        ];
    });
}
