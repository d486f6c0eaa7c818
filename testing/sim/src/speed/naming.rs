//! Agents name the NICs and paths that are at fault, and no others.

use std::collections::BTreeSet;

use driftsum_lab::scenario::Scenario;

use super::{Machines, run_scenario};
use crate::trace;

/// Steps of about 0.4 s. Faults begin with the second of the three.
const SIX_HOSTS: &str = "hosts = 6\nrails = 4\nrail_mbit = 250\nbytes = 33554432\nsteps = 3";

/// Processors that can move only so many NICs' worth of 250 Mbit/s, each way.
fn short_of_processors(nics: f64) -> Machines {
    let cpu_s_a_gb = 1.0 / (nics * 0.031_25);
    Machines { cpu_s_a_gb, local_s_a_gb: 0.0, contention: 0.0, ..Machines::crowded(1) }
}

/// The host and rail of each NIC that an agent warns of.
fn named(text: &str, machines: &Machines, seed: u64) -> BTreeSet<(usize, usize)> {
    let scenario = Scenario::parse(text).unwrap();
    let report = run_scenario(&scenario, machines, seed, None, |_| {});
    assert_eq!(report.stopped, None);
    let nics = (0..scenario.hosts).flat_map(|host| (0..scenario.rails).map(move |it| (host, it)));
    nics.filter(|&(host, rail)| {
        trace::has_warned(host as u32, |text| text.contains(&format!("NIC rail{rail} is slow")))
    })
    .collect()
}

#[track_caller]
fn assert_names(nics: &[(usize, usize)], cluster: &str, events: &str, machines: &Machines) {
    for seed in 0..2 {
        let named = named(&format!("{cluster}\nevents = [{events}]"), machines, seed);
        assert_eq!(Vec::from_iter(named), nics, "seed {seed} of [{events}]");
    }
}

fn slow(host: usize, factor: f64, direction: &str) -> String {
    format!(
        "{{ step = 1, kind = 'slow_rail', host = {host}, rail = 1, factor = {factor}, direction = '{direction}' }},"
    )
}

#[test]
fn a_nic_at_a_tenth_or_at_two_fifths_is_named_in_either_direction() {
    for (factor, direction) in [(0.1, "in"), (0.1, "out"), (0.4, "in"), (0.4, "out")] {
        assert_names(&[(2, 1)], SIX_HOSTS, &slow(2, factor, direction), &Machines::default());
    }
}

#[test]
fn compression_hides_no_slow_nic_and_blames_no_healthy_one() {
    let cluster = SIX_HOSTS.replace("steps = 3", "steps = 5\ndata = 'mixed'\ncompress = true");
    assert_names(&[], &cluster, "", &Machines::default());
    for (factor, direction) in [(0.1, "in"), (0.1, "out"), (0.4, "in"), (0.4, "out")] {
        assert_names(&[(2, 1)], &cluster, &slow(2, factor, direction), &Machines::default());
    }
}

#[test]
fn a_nic_that_loses_packets_is_named_but_loss_everywhere_is_blamed_on_none() {
    // Loss takes a few seconds to measure.
    let (cluster, machines) = (SIX_HOSTS.replace("steps = 3", "steps = 8"), Machines::default());
    for direction in ["in", "out"] {
        let fault = "step = 1, kind = 'lossy_rail', host = 2, rail = 1, percent = 3.0";
        let events = format!("{{ {fault}, direction = '{direction}' }}");
        assert_names(&[(2, 1)], &cluster, &events, &machines);
    }
    assert_names(&[], &cluster, "{ step = 1, kind = 'loss', percent = 1.0 }", &machines);
}

#[test]
fn a_lack_of_processors_hides_no_slow_nic_and_is_blamed_on_none() {
    let machines = short_of_processors(1.0);
    assert_names(&[(2, 1)], SIX_HOSTS, &slow(2, 0.1, "both"), &machines);
    assert_names(&[], SIX_HOSTS, "", &machines);
    assert_names(&[(2, 1)], SIX_HOSTS, &slow(2, 0.4, "both"), &short_of_processors(3.0));
}

#[test]
fn a_nic_is_not_blamed_for_those_of_most_of_its_neighbours() {
    let events = [0, 1, 2, 3].map(|host| slow(host, 0.1, "both")).concat();
    assert_names(&[(0, 1), (1, 1), (2, 1), (3, 1)], SIX_HOSTS, &events, &Machines::default());
}

/// While all wait for a slow host, frames trickle. Lone ones take the quickest lane, and bursts spill onto the others.
#[test]
fn a_nic_that_is_used_only_in_bursts_is_not_blamed_for_their_queues() {
    let text = "hosts = 16\nranks_per_host = 4\nreplicas = 32\nrails = 4\nrail_mbit = 250\n\
                buckets = 26\nbytes = [1122372, 612]\nsteps = 1\n\
                events = [{ step = 0, after_ms = 48, kind = 'slow_host', host = 13, factor = 0.1 }]";
    let named = named(text, &Machines::default(), 0);
    assert!(named.iter().all(|&(host, _)| host == 13), "{named:?}");
}

#[test]
fn a_fast_nic_is_named_in_a_sharded_job() {
    let cluster = "hosts = 4\nranks_per_host = 8\nreplicas = 4\nrails = 4\nrail_mbit = 5000\n\
                   buckets = 40\nbytes = 3500000\nsteps = 3";
    let machines = Machines::crowded(2);
    assert_names(&[(2, 1)], cluster, &slow(2, 0.1, "both"), &machines);
}

/// Idle lanes keep the long round trips of the last burst, which keeps frames off their NIC. It is healthy all the same.
#[test]
fn among_moving_stragglers_only_the_slow_nics_are_named() {
    let text =
        include_str!("../../../../scenarios/moving.toml").replace("steps = 30", "steps = 12");
    let machines = Machines::crowded(2);
    let slow = [(1, 0), (1, 3), (3, 3), (4, 1), (5, 1), (6, 1), (6, 2), (7, 3), (11, 3)];
    assert_eq!(named(&text, &machines, 1), slow.into());
}

#[test]
fn the_path_between_the_two_relays_of_a_slow_one_is_not_named() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/slow-path.toml")).unwrap();
    for seed in 1..=4 {
        run_scenario(&scenario, &Machines::default(), seed, None, |_| {});
        let warns = |&host: &u32| trace::has_warned(host, |text| text.contains("the path to host"));
        assert_eq!(Vec::from_iter((0..4).filter(warns)), [1], "seed {seed}");
    }
}

/// Hosts 2, 6, 10 and 14 hold the same shards. Two of them turn slow as a step ends, and so are slow to say so.
#[test]
fn a_nic_is_not_blamed_when_two_of_its_three_neighbours_are_slow() {
    let cluster = "hosts = 16\nranks_per_host = 2\nreplicas = 4\nrails = 4\nrail_mbit = 250\n\
                   buckets = 20\nbytes = 500000\ncompute_ms = 100\nsteps = 4";
    let slow = |(host, ms)| {
        format!(
            "{{ step = 1, after_ms = {ms}, kind = 'slow_rail', host = {host}, rail = 1, factor = 0.1 }},"
        )
    };
    let late = |(rank, ms)| {
        format!("{{ step = 1, kind = 'late', ranks = [{rank}], delay_ms = {ms}, for_steps = 3 }},")
    };
    let slow = [(9, 118), (10, 115), (14, 66)].map(slow).concat();
    let late = [(4, 481), (13, 250)].map(late).concat();
    let text = format!("{cluster}\nevents = [{slow}{late}]");
    let named = (0..16).flat_map(|seed| named(&text, &Machines::default(), seed));
    assert_eq!(BTreeSet::from_iter(named), [(9, 1), (10, 1), (14, 1)].into());
}
