//! Links that treat two connections between the same NICs differently, as real ones do by a hash of their ports.
//! Each direction of each connection draws its own way, and keeps it.

use driftsum_protocol::Host;

use super::{Bucket, Fabric, Impairment, Stage};
use crate::Rng;

/// How every NIC divides its rate among connections.
#[derive(Clone, Copy, Debug)]
pub enum Hashing {
    /// It is a bond of so many equal cables.
    Cables(u8),
    /// No connection may send more bytes a second than this.
    Cap(f64),
}

/// Which connections take a slow way.
#[derive(Clone, Copy, Debug)]
pub enum Connections {
    OneIn(u32),
    /// The open one on which the host has sent most. [`crate::Network::impair`] turns it into `BoundFor`.
    Busiest,
    BoundFor(u32),
}

/// What a hash is for. A slow way's is its impairment's id.
const SENDERS_CABLE: usize = 1 << 30;
const RECEIVERS_CABLE: usize = SENDERS_CABLE + 1;

impl Fabric {
    /// The first bucket of the segments that are bound for this end.
    pub(super) fn first_stage(&self, (from, to, rail): (Host, Host, u8), end: u32) -> Stage {
        let (nic, pair) = (self.nic(from, rail), Stage::Pair(from, to, rail));
        match self.topology.switches.hashing {
            Some(Hashing::Cables(cables)) => {
                Stage::CableOut(nic, self.hash(end, SENDERS_CABLE, cables.into()) as u8)
            }
            Some(Hashing::Cap(_)) => Stage::Cap(end),
            None if self.narrows.is_empty() => Stage::Out(nic),
            None => match self.slow_way(from, end) {
                Some(id) => Stage::SlowWay(id, nic),
                None if self.narrows.contains_key(&pair) => pair,
                None => Stage::Out(nic),
            },
        }
    }

    /// Their first bucket at the receiver's NIC.
    pub(super) fn way_in(&self, to: Host, rail: u8, end: u32) -> Stage {
        let nic = self.nic(to, rail);
        match self.topology.switches.hashing {
            Some(Hashing::Cables(cables)) => {
                Stage::CableIn(nic, self.hash(end, RECEIVERS_CABLE, cables.into()) as u8)
            }
            _ => Stage::In(nic),
        }
    }

    /// The bucket of a stage that only some of a NIC's segments pass.
    pub(super) fn narrow(&mut self, stage: Stage) -> &mut Bucket {
        let nic_rate = |nic: u32| self.topology.nic_bytes_per_s[nic as usize];
        let bytes_per_s = match (stage, self.topology.switches.hashing) {
            (Stage::Pair(from, _, rail), _) => nic_rate(self.nic(from, rail)),
            (Stage::SlowWay(_, nic), _) => nic_rate(nic),
            (Stage::Cap(_), Some(Hashing::Cap(bytes_per_s))) => bytes_per_s,
            (Stage::CableOut(nic, _) | Stage::CableIn(nic, _), Some(Hashing::Cables(cables))) => {
                nic_rate(nic) / f64::from(cables)
            }
            _ => panic!("these links have no {stage:?}"),
        };
        self.narrows.entry(stage).or_insert_with(|| Bucket::new(bytes_per_s, &self.topology))
    }

    /// The id of the impairment that slows this connection.
    fn slow_way(&self, from: Host, end: u32) -> Option<usize> {
        self.slowdowns.iter().rev().find_map(|(&id, slowdown)| {
            let &Impairment::SlowFlows { host, which, .. } = slowdown else { return None };
            let is_it = match which {
                Connections::OneIn(count) => self.hash(end, id, count) == 0,
                Connections::BoundFor(slow) => slow == end,
                Connections::Busiest => false,
            };
            (is_it && host.is_none_or(|host| host == from)).then_some(id)
        })
    }

    fn hash(&self, end: u32, purpose: usize, count: u32) -> u32 {
        let key = (purpose as u64) << 32 | u64::from(end);
        Rng::new(self.salt ^ key).fork().below(count as usize)
    }
}
