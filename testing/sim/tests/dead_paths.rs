//! Steps go on as long as some chain of working paths joins all hosts.

use driftsum_lab::scenario::Scenario;
use driftsum_sim::speed::{Machines, run_scenario};

const STEPS: usize = 4;

/// Every path but these dies after the first step.
fn assert_steps_complete(hosts: u32, alive: &[(u32, u32)], more_events: &str) {
    let pairs = (0..hosts).flat_map(|host| (host + 1..hosts).map(move |peer| (host, peer)));
    let dead = pairs.filter(|&(a, b)| !alive.contains(&(a, b)) && !alive.contains(&(b, a)));
    let event = |(a, b)| format!("{{ step = 1, kind = 'dead_path', host = {a}, peer = {b} }},");
    let events = String::from_iter(dead.map(event));
    let text = format!(
        "hosts = {hosts}\nrail_mbit = 1000\nsteps = {STEPS}\nbytes = 300000\ncompute_ms = 200\n\
         events = [{events} {more_events}]"
    );
    let report =
        run_scenario(&Scenario::parse(&text).unwrap(), &Machines::default(), 0, None, |_| {});
    assert_eq!((report.steps.len(), report.stopped), (STEPS, None), "with only {alive:?}");
    assert!(report.steps.iter().all(|step| step.missing == 0));
}

/// All hosts but 5 report trouble with host 0. Hosts 1 and 2 must not hand its frames to and fro.
#[test]
fn frames_find_a_relay_that_only_another_relay_reaches() {
    assert_steps_complete(6, &[(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4), (4, 5), (5, 0)], "");
}

#[test]
fn frames_pass_along_a_chain_of_hosts() {
    assert_steps_complete(6, &[(0, 1), (1, 2), (2, 3), (3, 4), (4, 5)], "");
}

#[test]
fn frames_come_back_from_dead_ends() {
    assert_steps_complete(7, &[(3, 0), (3, 1), (3, 2), (3, 4), (4, 5), (5, 6)], "");
}

#[test]
fn the_only_relay_may_have_slow_paths() {
    let slow = |peer| {
        format!("{{ step = 1, kind = 'slow_pair', host = 4, peer = {peer}, factor = 0.1 }},")
    };
    let alive = [(1, 2), (1, 3), (2, 3), (1, 4), (2, 4), (3, 4), (4, 0)];
    assert_steps_complete(5, &alive, &(slow(0) + &slow(1)));
}

#[test]
fn any_tree_of_paths_will_do() {
    for seed in 0..20 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut hosts = Vec::from_iter(0..rng.u32(4..=8));
        rng.shuffle(&mut hosts);
        let alive = Vec::from_iter((1..hosts.len()).map(|at| (hosts[at], hosts[rng.usize(..at)])));
        assert_steps_complete(hosts.len() as u32, &alive, "");
    }
}
