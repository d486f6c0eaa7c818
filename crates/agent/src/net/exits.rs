//! This host's NICs, and how a rail's connections are kept to its own.
//!
//! Linux chooses a packet's NIC by its destination. If several NICs lead there, as on one subnet, all lanes would leave by
//! the first of them, unless the host has routing rules by source address. So such a lane is *pinned*: its socket is bound
//! to its NIC. A pinned socket also hears only what arrives on that NIC, and with the default `arp_ignore`, or a strict
//! `rp_filter`, packets may arrive on another. So the lane is tried unpinned next, which is reported as a flaw.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use driftsum_ipc::nics;
use driftsum_protocol::Rail;
use serde::{Deserialize, Serialize};

use super::routes;

/// One of our NICs' addresses.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct NicAddress {
    pub name: String,
    /// The kernel's number for the NIC.
    pub index: u32,
    pub address: IpAddr,
    pub prefix_bits: u8,
}

impl NicAddress {
    /// Whether `other` is on this address's subnet.
    pub fn is_beside(&self, other: IpAddr) -> bool {
        let shared_bits = match (self.address, other) {
            (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            _ => return false,
        };
        shared_bits >= self.prefix_bits.into()
    }
}

/// How a rail's packets for some address leave this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// As the routing table says, which is by the rail's own NIC, or by one that the user has chosen for that.
    Routed,
    /// By the NIC with this index, if the socket is pinned to it. With `is_routed`, its source address is enough for that.
    Pinned { nic: u32, is_routed: bool },
    /// By another rail's NIC, since its own has no route there.
    Borrowed,
}

/// The NICs of this host's rails, among all that it has.
#[derive(Clone, Default)]
pub struct Exits {
    pub rails: Vec<NicAddress>,
    pub all: Vec<NicAddress>,
}

impl Exits {
    /// The first rail of the NIC that has this address.
    pub fn rail_at(&self, address: IpAddr) -> Option<Rail> {
        let nic = self.all.iter().find(|it| it.address == address)?;
        self.rails.iter().position(|it| it.index == nic.index)
    }

    pub fn exit(&self, rail: Rail, to: IpAddr) -> Exit {
        let Some(own) = self.rails.get(rail).filter(|it| !nics::is_virtual(&it.name)) else {
            return Exit::Routed;
        };
        let rivals = self.rails.iter().chain(self.on_subnet_of(own)).map(|it| it.index);
        let rivals = Vec::from_iter(rivals.filter(|&index| index != own.index));
        let usual = (!rivals.is_empty()).then(|| routes::nic_for(own.address, to)).flatten();
        // To leave by a tunnel's side would show what the user has chosen to hide.
        let is_real =
            |index| self.all.iter().any(|it| it.index == index && !nics::is_virtual(&it.name));
        match usual {
            // This changes nothing on the way out. But it shows whether the answers come in by the right NIC.
            Some(usual) if usual == own.index && self.sibling(rail).is_some() => {
                Exit::Pinned { nic: own.index, is_routed: true }
            }
            Some(usual) if rivals.contains(&usual) && is_real(usual) => {
                match routes::leads_to(own.index, own.address, to) {
                    true => Exit::Pinned { nic: own.index, is_routed: false },
                    false => Exit::Borrowed,
                }
            }
            _ => Exit::Routed,
        }
    }

    /// Another NIC on this rail's subnet.
    pub fn sibling(&self, rail: Rail) -> Option<&NicAddress> {
        self.on_subnet_of(self.rails.get(rail)?).next()
    }

    /// The rails that need a pinned listener, so that they answer by their own NICs from the first packet on.
    ///
    /// Such a listener can't answer a caller to whom its NIC has no route. For a lane that costs nothing, since this host
    /// dials it too. But a seed's address must answer everybody.
    pub fn to_pin(&self, seeds: &[IpAddr]) -> impl Iterator<Item = &NicAddress> {
        // Addresses for documentation, which only a default route leads to.
        let far =
            [Ipv4Addr::new(192, 0, 2, 1).into(), Ipv6Addr::from_bits(0x2001_0db8 << 96).into()];
        let samples = seeds.iter().step_by(seeds.len().div_ceil(8).max(1)).copied().chain(far);
        self.rails.iter().enumerate().filter_map(move |(rail, nic)| {
            let exits = Vec::from_iter(samples.clone().map(|to| self.exit(rail, to)));
            let helps = self.sibling(rail).is_some()
                || exits.iter().any(|it| matches!(it, Exit::Pinned { .. }));
            let harms = seeds.contains(&nic.address) && exits.contains(&Exit::Borrowed);
            (helps && !harms && !nics::is_virtual(&nic.name)).then_some(nic)
        })
    }

    fn on_subnet_of<'a>(&'a self, own: &'a NicAddress) -> impl Iterator<Item = &'a NicAddress> {
        let others = self.all.iter().filter(|it| it.index != own.index);
        others.filter(|it| own.is_beside(it.address) && !nics::is_virtual(&it.name))
    }
}
