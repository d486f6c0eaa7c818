//! Seeds that show the open stalls of `journal/bugs/open/rare-stalls-after-outages.md`.

use driftsum_sim::faults::{Rule, run_seed};

/// A change of timing may take a seed off its path. Then look for another, before the page calls its stall fixed.
#[test]
fn still_open_several_faults_at_once_can_stall_a_job_or_evict_a_host_needlessly() {
    for (seed, rule) in [
        (24_007_311_135, Rule::Progress),
        (27_007_310_618, Rule::Progress),
        (27_009_101_177, Rule::Progress),
        (28_000_710_374, Rule::Progress),
        (28_000_733_508, Rule::Cause),
    ] {
        let broken = run_seed(seed, None).outcome.err().map(|it| it.rule);
        assert_eq!(broken, Some(rule), "seed {seed}");
    }
}
