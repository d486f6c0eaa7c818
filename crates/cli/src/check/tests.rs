//! Who gets the blame, on clusters that are only described. `tests/operator/test_check.py` has real ones.

use std::net::IpAddr;

use driftsum_agent::net::{NicAddress, Obstacle, Timing};

use super::speed::{Errand, Speeds};
use super::*;

/// Hosts with `eth0` and `eth1`, on a subnet each or else routed.
fn cluster(count: Host, prefix_bits: u8) -> Hosts {
    let nic = |host: Host, rail: u8| {
        let (name, address) = (format!("eth{rail}"), IpAddr::from([10, rail, 0, host as u8]));
        let own = NicAddress { name, index: rail.into(), address, prefix_bits };
        NicFacts { own, hardware: Default::default(), mtu: Some(9000), link_speed: None }
    };
    let host =
        |host| HostNics { host, nics: vec![nic(host, 0), nic(host, 1)], ..Default::default() };
    Hosts((0..count).map(host).collect())
}

fn link((from, host): Errand, obstacle: Option<Obstacle>, timing: Option<Timing>) -> Link {
    let trial = Trial { far_rail: from.1, address: ([10, 0, 0, 0], 7).into(), obstacle, timing };
    Link { from, to: (host, from.1), trial, other_port_answers: false }
}

fn dial_all(hosts: &Hosts, is_silent: impl Fn(Nic, Nic) -> bool) -> Vec<Link> {
    let pairs = hosts.nics().flat_map(|from| hosts.nics().map(move |to| (from, to)));
    let pairs = pairs.filter(|(from, to)| from.0 != to.0 && from.1 == to.1);
    let obstacle = |from, to| is_silent(from, to).then_some(Obstacle::Silence);
    pairs.map(|(from, to)| link((from, to.0), obstacle(from, to), None)).collect()
}

/// Each finding's kind, and whom it names, without the remarks in parentheses.
fn brief(findings: Vec<Finding>) -> Vec<String> {
    let brief = |Finding { kind, text }| {
        let subject = text.split(':').next().unwrap_or_default().split(['(', ')']).step_by(2);
        let subject = String::from_iter(subject.map(str::trim_end));
        format!("{kind:?} {subject}")
    };
    findings.into_iter().map(brief).collect()
}

fn blamed(hosts: &Hosts, is_silent: impl Fn(Nic, Nic) -> bool) -> Vec<String> {
    brief(reach::judge(hosts, &dial_all(hosts, is_silent)))
}

fn slow(hosts: &Hosts, mut timing: impl FnMut(Nic, Nic) -> Timing) -> Vec<String> {
    let mut speeds = Speeds::new(hosts, &dial_all(hosts, |_, _| false));
    let mut errands = speeds.first_errands();
    for turn in 0..4 {
        let time = |it @ (from, host): Errand| link(it, None, Some(timing(from, (host, from.1))));
        speeds.record(&Vec::from_iter(errands.into_iter().map(time)));
        errands = speeds.errands_for_suspects(turn);
    }
    brief(speeds.judge())
}

fn exactly(is_slow: bool) -> Timing {
    let rate = if is_slow { 50.0 } else { 100.0 };
    Timing { rate, at_most: rate }
}

#[test]
fn dead_nics_are_named_and_their_partners_are_not() {
    let is_dead = |nic| [(1, 1), (3, 1)].contains(&nic);
    for prefix_bits in [24, 32] {
        let found = blamed(&cluster(5, prefix_bits), |from, to| is_dead(from) || is_dead(to));
        assert_eq!(found, ["DeadNic eth1 of host 1", "DeadNic eth1 of host 3"]);
    }
}

#[test]
fn a_silent_network_is_a_fault_only_if_it_is_a_subnet() {
    let found = |count, prefix_bits| blamed(&cluster(count, prefix_bits), |from, _| from.1 == 1);
    assert_eq!(found(4, 24), ["DeadNic eth1 on all of 4 hosts"]);
    assert_eq!(found(2, 24), ["DeadNic eth1 of host 0 or eth1 of host 1"]);
    assert!(found(4, 32).concat().starts_with("Note eth1 reaches no other host"));
}

#[test]
fn a_link_that_connects_one_way_is_blocked_and_one_pair_is_a_path() {
    let hosts = cluster(4, 24);
    assert_eq!(blamed(&hosts, |_, to| to == (2, 1)), ["BlockedPort eth1 of host 2"]);
    let found = blamed(&hosts, |from, to| from.0 * to.0 == 2 && from.1 == 0);
    assert_eq!(found, ["DeadPath between eth0 of host 1 and eth0 of host 2"]);
}

#[test]
fn a_rail_may_stay_within_its_site() {
    let found = blamed(&cluster(6, 32), |from, to| from.1 == 1 && from.0 / 3 != to.0 / 3);
    assert_eq!(found, [""; 0]);
}

#[test]
fn the_odd_mtu_is_named_or_else_the_lower() {
    for (count, odd, named) in [(4, 1500, 1), (4, 9216, 1), (2, 1500, 1), (2, 9216, 0)] {
        let mut hosts = cluster(count, 24);
        hosts.0[1].nics[1].mtu = Some(odd);
        assert_eq!(blamed(&hosts, |_, _| false), [format!("WrongMtu eth1 of host {named}")]);
    }
}

#[test]
fn a_nic_between_two_slow_ones_is_cleared() {
    let is_slow = |nic| [(1, 0), (3, 0)].contains(&nic);
    let found = slow(&cluster(8, 24), |from, to| exactly(is_slow(from) || is_slow(to)));
    assert_eq!(found, ["SlowNic eth0 of host 1", "SlowNic eth0 of host 3"]);
}

#[test]
fn a_nic_may_be_slow_one_way() {
    let found = slow(&cluster(3, 24), |_, to| exactly(to == (2, 1)));
    assert_eq!(found, ["SlowNic eth1 of host 2"]);
}

#[test]
fn a_slow_network_is_a_fault_only_between_two_hosts() {
    let found = |count| slow(&cluster(count, 24), |from, _| exactly(from.1 == 1));
    assert_eq!(found(2), ["SlowNic eth1 of host 0 or eth1 of host 1"]);
    assert_eq!(found(3), [""; 0]);
}

#[test]
fn neither_a_busy_host_nor_a_passing_stall_is_a_slow_nic() {
    let (hosts, busy) = (cluster(4, 24), Timing { rate: 10.0, at_most: f64::INFINITY });
    let found =
        slow(&hosts, |from, to| if from.0 == 1 || to.0 == 1 { busy } else { exactly(false) });
    assert_eq!(found, [""; 0]);
    let mut stalls = 0..3;
    let found = slow(&hosts, |from, _| exactly(from == (1, 1) && stalls.next().is_some()));
    assert_eq!(found, [""; 0]);
}
