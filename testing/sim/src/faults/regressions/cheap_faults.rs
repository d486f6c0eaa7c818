//! Faults that must not cost the work which is under way.

use super::*;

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
