//! Turns a seed into a job whose hosts stand in named racks, so that even a small one has several rows.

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
