//! Limits that rows of `scenarios/gate.txt` once met, and miss on the same seeds today. The gate itself takes more seeds.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, run_scenario};

/// Passes for as long as any of the rows misses its limit, which includes the gate's tolerance.
#[test]
fn still_open_noisy_rows_of_the_gate_miss_their_limits_on_their_first_seeds() {
    let free = Machines::default();
    let charged = Machines::crowded(4);
    let parse = |text| Scenario::parse(text).unwrap();
    let flaps = Scenario { steps: 20, ..parse(include_str!("../../../scenarios/flaps.toml")) };
    let rows = [
        (parse(include_str!("../../../scenarios/sites-narrow.toml")), &charged, 12, 1.327),
        (parse(include_str!("../../../scenarios/lossy.toml")), &free, 12, 1.134),
        (flaps, &free, 4, 1.118),
    ];
    assert!(rows.into_iter().any(|(scenario, machines, seeds, limit)| {
        let floors = |seed| run_scenario(&scenario, machines, seed, None, |_| {}).ratio();
        let mean = (1..=seeds).map(floors).sum::<f64>() / seeds as f64;
        println!("{mean:.4} floors, for {limit}");
        mean > limit
    }));
}
