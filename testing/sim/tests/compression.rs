//! The wait falls with the bytes, whatever else goes on. Simulated time is deterministic.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, run_scenario};

/// The mean wait with compression, over that without.
fn share_of_wait(data: &str, faults: &str) -> f64 {
    let [with, without] = [true, false].map(|compress| {
        let cluster = "hosts = 8\nrails = 2\nrail_mbit = 500\nbytes = 30000000\nsteps = 5";
        let text =
            format!("{cluster}\ndata = '{data}'\ncompress = {compress}\nevents = [{faults}]");
        let report =
            run_scenario(&Scenario::parse(&text).unwrap(), &Machines::default(), 0, None, |_| {});
        assert_eq!(report.stopped, None);
        report.ratio()
    });
    with / without
}

#[test]
fn mixed_precision_gains_in_full_through_slow_nics_and_relays() {
    for faults in [
        "",
        "{ step = 1, kind = 'slow_rail', host = 2, rail = 1, factor = 0.1 }",
        "{ step = 1, kind = 'slow_pair', host = 0, peer = 4, factor = 0.02 }",
    ] {
        // Leaves shrink to 0.38, and results to 0.65.
        let share = share_of_wait("mixed", faults);
        assert!(share < 0.68, "{share} with [{faults}]");
    }
}

#[test]
fn a_slow_hosts_frames_get_the_dearer_coder() {
    let share = share_of_wait("normal", "{ step = 1, kind = 'slow_host', host = 3, factor = 0.1 }");
    // The cheaper one leaves 0.88 of the bytes.
    assert!(share < 0.87, "{share}");
}
