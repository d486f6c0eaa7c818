//! What `driftsum check` asks of the agent on its own host.

use std::sync::Arc;
use std::time::Duration;

use driftsum_ipc::nics;
use driftsum_protocol::health::{Hardware, Names};
use driftsum_protocol::{Host, Rail};
use serde::{Deserialize, Serialize};

use crate::net::{Exits, NicAddress, hardware};

/// A request of `driftsum check`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// The answer is [`HostNics`], or nothing if the agent is not in a running job.
    Nics,
    /// To dial a host on one of this agent's rails, and to send for so long. The answer is a [`Trial`](crate::net::Trial), or
    /// nothing if that host has no NIC for the rail.
    #[allow(missing_docs)]
    Trial { host: Host, rail: Rail, time: Duration },
}

/// A host, and the NICs that it offers to others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HostNics {
    pub host: Host,
    pub name: String,
    /// In rail order. A job on loopback has none.
    pub nics: Vec<NicFacts>,
    /// The user has listed them in `DRIFTSUM_NICS`.
    pub are_listed: bool,
    /// The names of the NICs that can't be used, since they have no address.
    pub without_address: Vec<String>,
}

/// What the kernel says of a NIC.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct NicFacts {
    pub own: NicAddress,
    pub hardware: Hardware,
    pub mtu: Option<u32>,
    /// What its link has negotiated, in Mbit/s.
    pub link_speed: Option<u32>,
}

/// What an agent keeps of its set-up, to describe its NICs from.
pub(crate) struct Inventory {
    pub names: Names,
    pub exits: Arc<Exits>,
    pub are_listed: bool,
}

impl Inventory {
    pub fn describe(&self, host: Host) -> HostNics {
        let rails = self.exits.rails.iter().zip(&self.names.hardware);
        let nics = rails.map(|(own, hardware)| NicFacts {
            own: own.clone(),
            hardware: hardware.clone(),
            mtu: hardware::mtu(&own.name),
            link_speed: hardware::link_speed(&own.name),
        });
        let mut without_address = hardware::names();
        without_address
            .retain(|name| self.exits.all.iter().all(|it| nics::device(&it.name) != name));
        let (name, are_listed) = (self.names.host.clone(), self.are_listed);
        HostNics { host, name, nics: nics.collect(), are_listed, without_address }
    }
}
