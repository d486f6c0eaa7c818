//! The promises, over many seeds.

use std::num::NonZero;

use driftsum_sim::faults::{Ending, run_seed, sweep};

/// About a minute's work for one core.
const SEEDS_PER_CORE: u64 = 320;

#[test]
fn every_promise_holds() {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let seeds = SEEDS_PER_CORE * cores as u64;
    let total = sweep(0..seeds, cores, 1, |_, _| {});
    if let Some((seed, violation)) = total.failures.first_key_value() {
        panic!(
            "\nbroken: {:?} in seed {seed}\n{violation}\nReplay it: driftsum sim --seed {seed}",
            violation.rule
        );
    }
    // A run that loses its quorum is excused from making progress, so most must not.
    assert!(total.endings[&Ending::Finished] > seeds * 3 / 4, "{total}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed, None), run_seed(seed, None), "seed {seed}");
    }
}
