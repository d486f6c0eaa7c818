//! Turns a seed into a job whose hosts stand in named racks or at distant sites, so that even a small one has several rows.

use std::time::Duration;

use driftsum_simnet::Rng;

use super::draw::Case;
use super::exchanges;

pub fn draw(rng: &mut Rng) -> Case {
    let mut case = exchanges::draw(rng);
    let (hosts, topology) = (case.cluster.hosts.len() as u32, &mut case.cluster.topology);
    let size = rng.pick(&[2, 2, 4, 6]);
    let uplinks = hosts.div_ceil(size) as usize * topology.rails;
    topology.switches.racks = (0..hosts).map(|host| host / size).collect();
    topology.switches.uplink_bytes_per_s =
        vec![topology.nic_bytes_per_s[0] * f64::from(size); uplinks];
    case
}

pub fn draw_sites(rng: &mut Rng) -> Case {
    let mut case = exchanges::draw(rng);
    let (hosts, topology) = (case.cluster.hosts.len() as u64, &mut case.cluster.topology);
    let borders = Vec::from_iter((0..rng.pick(&[1, 1, 2, 3])).map(|_| rng.next_u64() % hosts));
    let site_of = |host| borders.iter().filter(|&&border| border < host).count() as u32;
    topology.switches.racks = (0..hosts).map(site_of).collect();
    topology.switches.between_sites = Duration::from_millis(rng.pick(&[2, 5, 20]));
    topology.switches.uplink_bytes_per_s =
        vec![topology.nic_bytes_per_s[0]; (borders.len() + 1) * topology.rails];
    case
}
