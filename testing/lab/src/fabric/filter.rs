//! Faults that drop packets. The switch drops them, so no host gets an error from its own kernel.

use super::namespace::tool;
use super::{mac, port_name};
use crate::error::Result;
use crate::scenario::{Direction, Fault, Scenario};

/// Replaces the switch's rules, atomically, with those of `faults`.
pub fn install(scenario: &Scenario, faults: &[&Fault]) -> Result<()> {
    let mut script = "add table bridge lab\n\
                      add chain bridge lab faults { type filter hook forward priority 0; }\n\
                      flush chain bridge lab faults\n"
        .to_owned();
    for rule in faults.iter().flat_map(|fault| rules(scenario, fault)) {
        script += &format!("add rule bridge lab faults {rule} drop\n");
    }
    tool("nft", &["-f", "-"], &script).map(drop)
}

/// The packets that a fault drops, as nftables matches.
fn rules(scenario: &Scenario, fault: &Fault) -> Vec<String> {
    let ports = |hosts: &[usize]| {
        let of = |&host| (0..scenario.rails).map(move |rail| port_name(host, rail));
        format!("{{ {} }}", hosts.iter().flat_map(of).collect::<Vec<_>>().join(", "))
    };
    // Between racks, no one bridge has both hosts' ports.
    let bound_for = |hosts: &[usize]| match scenario.racks() {
        1 => format!("oifname {}", ports(hosts)),
        _ => {
            let of = |&host| (0..scenario.rails).map(move |rail| mac(host, rail));
            format!(
                "ether daddr {{ {} }}",
                hosts.iter().flat_map(of).collect::<Vec<_>>().join(", ")
            )
        }
    };
    let cut = |hosts: &[usize], peers: &[usize], direction: Direction| {
        let ways = [(Direction::Out, hosts, peers), (Direction::In, peers, hosts)];
        ways.into_iter()
            .filter(|(way, ..)| direction.covers(*way) && !hosts.is_empty() && !peers.is_empty())
            .map(|(_, from, to)| format!("iifname {} {}", ports(from), bound_for(to)))
            .collect()
    };
    let both_ways = |ports: String| ["iifname", "oifname"].map(|end| format!("{end} {ports}"));
    let chance = |percent: f64| format!("numgen random mod 1000000 < {}", (percent * 1e4) as u32);
    match fault {
        Fault::RailDown { host, rail } => both_ways(port_name(*host, *rail)).into(),
        Fault::DeadPath { host, peer } => cut(&[*host], &[*peer], Direction::Both),
        Fault::Partition { hosts, peers, direction } => {
            let rest = || (0..scenario.hosts).filter(|host| !hosts.contains(host)).collect();
            cut(hosts, &peers.clone().unwrap_or_else(rest), *direction)
        }
        Fault::Loss { host, percent } => {
            let chance = chance(*percent);
            match host {
                Some(host) => both_ways(ports(&[*host])).map(|at| format!("{at} {chance}")).into(),
                None if scenario.racks() > 1 => vec![format!("iifname \"h*\" {chance}")],
                None => vec![chance],
            }
        }
        Fault::LossyRail { host, rail, percent, direction } => {
            let ways = both_ways(port_name(*host, *rail)).into_iter();
            let ways =
                ways.zip([Direction::Out, Direction::In]).filter(|it| direction.covers(it.1));
            ways.map(|(at, _)| format!("{at} {}", chance(*percent))).collect()
        }
        _ => Vec::new(),
    }
}
