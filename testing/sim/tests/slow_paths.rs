//! A slow path within a group of two, together with other faults. Simulated time is deterministic.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, run_scenario};

/// Each step's wait over its floor, among pairs of hosts.
fn waits(hosts: usize, steps: usize, faults: &str) -> Vec<f64> {
    let cluster = format!("hosts = {hosts}\nreplicas = 2\nrails = 1\nrail_mbit = 1000");
    let text = format!("{cluster}\nbytes = 40000000\nsteps = {steps}\nevents = [{faults}]");
    let report =
        run_scenario(&Scenario::parse(&text).unwrap(), &Machines::default(), 0, None, |_| {});
    assert_eq!(report.steps.len(), steps, "{:?}", report.stopped);
    report.steps.iter().map(|step| step.wait_s / step.floors.physical).collect()
}

#[test]
fn a_slow_path_is_noticed_after_a_slow_host_has_hidden_it() {
    let faults = "{ step = 1, kind = 'slow_host', host = 0, factor = 0.2, for_steps = 1 },
        { step = 1, after_ms = 1000, kind = 'slow_pair', host = 0, peer = 4, factor = 0.2 }";
    let waits = waits(8, 4, faults);
    // Unnoticed, it takes five floors.
    assert!(waits[3] < 2.0, "{waits:.2?}");
}

#[test]
fn frames_do_not_pile_up_at_a_relay_whose_own_path_onward_is_slow() {
    let faults = "{ step = 1, kind = 'slow_pair', host = 0, peer = 3, factor = 0.1 },
        { step = 1, kind = 'slow_pair', host = 1, peer = 3, factor = 0.1 }";
    let waits = waits(6, 5, faults);
    // With no word from the relays it takes 2.8.
    assert!(waits[1..].iter().sum::<f64>() / 4.0 < 2.2, "{waits:.2?}");
}
