//! Clusters whose hosts differ, and NICs that come and go. The bounds are loose: `./x gate` has the exact figures.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, Report, run_scenario};

/// A healthy step takes about 110 ms.
const TWO_RAILS: &str = "hosts = 8\nrails = 2\nrail_mbit = 500\nbytes = 8000000\ncompute_ms = 10";

fn run(cluster: &str, faults: &str) -> Report {
    run_seed(cluster, faults, 0)
}

fn run_seed(cluster: &str, faults: &str, seed: u64) -> Report {
    let scenario = Scenario::parse(&format!("{cluster}\nsteps = 5\nevents = [{faults}]")).unwrap();
    let machines = Machines { account: true, ..Machines::default() };
    let report = run_scenario(&scenario, &machines, seed, None, |_| {});
    assert_eq!(report.steps.len(), 5, "{:?}", report.stopped);
    report
}

/// What each host received in the last step, over what host 0 did.
fn intakes(report: &Report) -> Vec<f64> {
    let moved = &report.steps[4].account.as_ref().unwrap().moved;
    moved.iter().map(|[received, _]| *received as f64 / moved[0][0] as f64).collect()
}

#[test]
fn hosts_that_lose_their_last_common_rail_relay_before_the_path_times_out() {
    let faults = "{ step = 2, after_ms = 10, kind = 'rail_down', host = 1, rail = 0 },
        { step = 2, after_ms = 30, kind = 'rail_down', host = 2, rail = 1 }";
    let waits = Vec::from_iter(run(TWO_RAILS, faults).steps.iter().map(|step| step.wait_s));
    assert!(waits.iter().all(|&wait_s| wait_s < 0.3), "{waits:.3?}");
}

#[test]
fn a_nic_that_is_back_is_used_before_tcp_tries_again() {
    // TCP retransmits 0.2 s and 0.6 s into the outage, and the last step ends before the second.
    let faults =
        "{ step = 1, after_ms = 90, kind = 'rail_down', host = 1, rail = 0, for_s = 0.23 }";
    let intakes = intakes(&run(TWO_RAILS, faults));
    assert!(intakes[1] > 0.9, "{intakes:.2?}");
}

/// The last step's wait in floors, for one draw of the jitter, while 23 peers send to a host with a slow NIC.
fn with_a_slow_nic(seed: u64) -> f64 {
    // Its queue holds 256 KiB, which is 11 frames.
    let cluster = "hosts = 24\nrails = 2\nrail_mbit = 100\nbytes = 6000000";
    let fault =
        "{ step = 1, kind = 'slow_rail', host = 1, rail = 0, factor = 0.1, direction = 'in' }";
    let step = run_seed(cluster, fault, seed).steps.remove(4);
    step.wait_s / step.floors.physical
}

#[test]
fn a_slow_nic_is_not_flooded_by_a_frame_from_every_peer() {
    let floors = Vec::from_iter((0..12).map(with_a_slow_nic));
    assert!(floors.iter().sum::<f64>() < 1.22 * floors.len() as f64, "{floors:.2?}");
}

/// No draw should take 1.25 floors. This passes for as long as one does.
#[test]
fn still_open_a_slow_nic_among_many_peers_can_cost_a_quarter_of_a_floor() {
    assert!((0..60).any(|seed| with_a_slow_nic(seed) >= 1.25));
}

#[test]
fn a_host_that_is_faster_than_most_takes_on_more() {
    let intakes =
        intakes(&run(&format!("{TWO_RAILS}\nnics = [{{ host = 1, mbit = 1000.0 }}]"), ""));
    assert!(intakes[1] > 1.4, "{intakes:.2?}");
}

#[test]
fn a_host_with_more_groups_leaves_the_sums_to_its_peers() {
    let cluster = "hosts = 7\nranks_per_host = [2, 1, 1, 1, 1, 1, 1]\nreplicas = 4
        rails = 2\nrail_mbit = 500\nbuckets = 8\nbytes = 1000000";
    let [received, _] = run(cluster, "").steps.remove(4).account.unwrap().moved[0];
    // Its two results are 16 MB, and an equal share of the sums would add 8.
    assert!((16_000_000..18_000_000).contains(&received), "{received}");
}
