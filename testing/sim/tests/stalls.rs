//! Seeds that show the open stalls of `journal/bugs/open/rare-stalls-after-outages.md`.

use driftsum_sim::faults::{Rule, run_retimed};

const TIMINGS: u32 = 100;

/// Any change of timing may take a seed off its path, so each is tried with many draws of the delays.
#[test]
fn still_open_several_faults_at_once_can_stall_a_job_or_evict_a_host_needlessly() {
    for (seed, rule) in [
        (27_000_001_821, Rule::Progress),
        (27_007_310_618, Rule::Progress),
        (27_009_101_177, Rule::Progress),
        (28_000_710_374, Rule::Progress),
    ] {
        let broken = |timing| run_retimed(seed, timing, None).outcome.err().map(|it| it.rule);
        assert!((0..TIMINGS).any(|timing| broken(timing) == Some(rule)), "seed {seed}");
    }
}
