//! The scheduler's one rule, seen from outside: a host that would finish last does only what nobody else can do.
//!
//! Only a host itself can send its input and receive its result, which is one buffer each way. With an equal share of
//! the duties it moves nearly two. So these tests count what crosses the NICs of host 1, once its fault is known.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, run_scenario};

const BUFFER_BYTES: u64 = 16 << 20;
/// One buffer, its headers, and the leaves that were on their way before the news of a move.
const ONLY_ITS_OWN: f64 = 1.15;

/// For each host, the buffers that it received and sent in the last step.
fn buffers_moved(cluster: &str, faults: &str) -> Vec<[f64; 2]> {
    let text = format!("{cluster}\nrail_mbit = 250\nsteps = 3\nevents = [{faults}]");
    let scenario = Scenario::parse(&text).unwrap();
    let machines = Machines { account: true, ..Machines::default() };
    let mut report = run_scenario(&scenario, &machines, 0, None, |_| {});
    assert_eq!(report.steps.len(), 3, "{:?}", report.stopped);
    let moved = report.steps.remove(2).account.unwrap().moved;
    moved.iter().map(|ways| ways.map(|bytes| bytes as f64 / BUFFER_BYTES as f64)).collect()
}

fn one_group(hosts: usize, rails: usize) -> String {
    format!("hosts = {hosts}\nrails = {rails}\nbytes = {BUFFER_BYTES}")
}

fn assert_only_its_own(moved: &[[f64; 2]]) {
    assert!(moved[1].iter().all(|it| (1.0..ONLY_ITS_OWN).contains(it)), "{moved:.2?}");
}

const SLOW_HOST: &str = "{ step = 1, kind = 'slow_host', host = 1, factor = 0.3 }";

#[test]
fn healthy_hosts_share_the_duties_equally() {
    let moved = buffers_moved(&one_group(8, 2), "");
    assert!(moved.iter().flatten().all(|it| (1.7..1.85).contains(it)), "{moved:.2?}");
}

#[test]
fn a_slow_host_gathers_nothing_and_fans_nothing_out() {
    assert_only_its_own(&buffers_moved(&one_group(8, 2), SLOW_HOST));
}

#[test]
fn nor_does_a_host_that_has_lost_half_of_its_nics() {
    let faults = "{ step = 1, kind = 'slow_rail', host = 1, rail = 0, factor = 0.1 }";
    assert_only_its_own(&buffers_moved(&one_group(12, 2), faults));
}

#[test]
fn a_dead_nic_is_not_forgotten_once_its_lanes_have_broken() {
    let cluster = format!("{}\ncompute_ms = 8000", one_group(12, 2));
    let faults = "{ step = 1, kind = 'rail_down', host = 1, rail = 0 }";
    assert_only_its_own(&buffers_moved(&cluster, faults));
}

#[test]
fn a_slow_host_sheds_in_every_group_and_bucket() {
    let bucket_bytes = BUFFER_BYTES / 4 / 8;
    let cluster = format!(
        "hosts = 8\nranks_per_host = 4\nreplicas = 8\nrails = 2\nbuckets = 8\nbytes = {bucket_bytes}"
    );
    assert_only_its_own(&buffers_moved(&cluster, SLOW_HOST));
}

#[test]
fn a_slow_host_is_nobodys_contact() {
    assert_only_its_own(&buffers_moved(&one_group(48, 1), SLOW_HOST));
}

#[test]
fn a_slow_host_sheds_slices_that_were_half_gathered_when_it_slowed() {
    // All leaves but those of six late hosts are in by then. Its result and those leaves would be 1.4 buffers more.
    let faults = "{ step = 2, kind = 'late', ranks = [2, 3, 4, 5, 6, 7], delay_ms = 1000 },
        { step = 2, after_ms = 800, kind = 'slow_host', host = 1, factor = 0.2 }";
    let [received, _] = buffers_moved(&one_group(16, 1), faults)[1];
    let early_leaves = 9.0 / 16.0;
    assert!(received - early_leaves < ONLY_ITS_OWN, "{received}");
}

#[test]
fn a_late_host_sends_only_its_input() {
    let faults = "{ step = 2, kind = 'late', ranks = [1], delay_ms = 2000 }";
    let [_, sent] = buffers_moved(&one_group(8, 2), faults)[1];
    assert!(sent < 1.05, "{sent}");
}
