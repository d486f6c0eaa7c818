//! Other ways to a seed that doesn't answer, while the job is starting.
//!
//! A seed is one address of a host. If the NIC with that address is dead, or ours that leads there, the hosts can't tell each
//! other of their other NICs. So every second probe of a silent seed leaves by one of our other NICs. Linux answers for any of
//! its addresses on any NIC, unless `arp_ignore` or a strict `rp_filter` is set. For hosts with those, the probe is also
//! sent to the address that the seed would have on that NIC's subnet if its rails were numbered as ours are.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use super::exits::NicAddress;

/// Which way each seed's probes take.
#[derive(Default)]
pub struct Detours {
    /// The NICs that the job may use.
    rails: Vec<NicAddress>,
    /// All of this host's, since the seeds may be on one that the job doesn't use.
    all: Vec<NicAddress>,
    /// For each seed that has been silent, how many probes have begun since. The odd ones take a detour.
    turns: BTreeMap<IpAddr, usize>,
}

impl Detours {
    pub fn new(rails: Vec<NicAddress>, all: Vec<NicAddress>) -> Detours {
        Detours { rails, all, turns: BTreeMap::new() }
    }

    /// A probe of a seed has ended.
    pub fn probed(&mut self, seed: IpAddr, has_answered: bool) {
        if !has_answered {
            self.turns.entry(seed).or_default();
        } else if self.nic_for(seed).is_none() {
            self.turns.remove(&seed);
        }
    }

    /// A new probe of a seed begins. Returns the address that is to be tried too.
    pub fn advance(&mut self, seed: IpAddr) -> Option<IpAddr> {
        *self.turns.get_mut(&seed)? += 1;
        let (rail, beside) = (self.nic_for(seed)?, self.all.iter().find(|it| it.is_beside(seed))?);
        let (IpAddr::V4(seed), IpAddr::V4(beside), IpAddr::V4(own)) =
            (seed, beside.address, rail.address)
        else {
            return None;
        };
        let guess = own.to_bits().wrapping_add(seed.to_bits()).wrapping_sub(beside.to_bits());
        Some(Ipv4Addr::from_bits(guess).into()).filter(|&guess| rail.is_beside(guess))
    }

    /// The NIC by which the present probe of this address must leave, if the routing table is not to decide.
    pub fn nic_for(&self, seed: IpAddr) -> Option<&NicAddress> {
        let turn = self.turns.get(&seed).filter(|&turn| turn % 2 == 1)?;
        let usual = self.all.iter().find(|it| it.is_beside(seed)).map(|it| &it.name);
        let others = Vec::from_iter(self.rails.iter().filter(|it| Some(&it.name) != usual));
        others.get(turn / 2 % others.len().max(1)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_seed_is_tried_by_each_other_nic_in_turn_until_it_answers_directly() {
        let address = |nic: u8| NicAddress {
            name: format!("eth{nic}"),
            index: nic.into(),
            address: Ipv4Addr::new(10, nic, 0, 1).into(),
            prefix_bits: 24,
        };
        let nics = Vec::from_iter((0..3).map(address));
        let (mut detours, seed) = (Detours::new(nics.clone(), nics), [10, 0, 0, 7].into());
        let mut probe = |has_answered| {
            let guess = detours.advance(seed).map(|it| it.to_string());
            let way = detours.nic_for(seed).map(|nic| format!("{} {}", nic.name, guess.unwrap()));
            detours.probed(seed, has_answered);
            way.unwrap_or_default()
        };
        let ways = [false, false, false, true, true, true].map(&mut probe);
        assert_eq!(ways, ["", "eth1 10.1.0.7", "", "eth2 10.2.0.7", "", ""]);
    }
}
