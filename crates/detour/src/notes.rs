//! What the two ends of a connection tell each other. Messages are numbered from 0, in the order of NCCL's calls.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Meter;

/// Counts a connection's lanes and probes from 1. No number is used twice.
pub type LaneId = u32;

/// Asks the sender to open its end of a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Invitation {
    pub lane: LaneId,
    pub route: usize,
    /// The route's nominal rate, if the lane is only to time some scratch bytes.
    pub probe: Option<f32>,
    /// The wrapped plugin's.
    pub handle: Vec<u8>,
}

/// The receiver's state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// Counts plans from 1.
    pub version: u64,
    /// The latest [`Report::beat`] that it has heard.
    pub beat: u64,
    /// All messages before this one have arrived.
    pub arrived: u64,
    /// The lane of each posted receive from `arrived` on, if it has one yet.
    pub grants: Vec<Option<LaneId>>,
    /// The lane of all messages after those. Only closing that lane takes this back.
    pub onward: Option<LaneId>,
    /// The lanes that it has not closed.
    pub lanes: Vec<LaneId>,
    /// The first few that the sender has yet to confirm, ascending.
    pub invitations: Vec<Invitation>,
    /// The sender should answer at once.
    pub wants_answer: bool,
    /// Home is thought slow or dead.
    pub avoids_home: bool,
    /// An earlier note may have been lost, so this one and its answer should go over every NIC.
    pub is_repeat: bool,
    /// Nothing more will arrive.
    pub has_ended: bool,
}

impl Plan {
    pub(crate) fn lane_of(&self, number: u64) -> Option<LaneId> {
        *self.grants.get((number - self.arrived) as usize).unwrap_or(&self.onward)
    }
}

/// The sender's state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Counts reports from 1.
    pub version: u64,
    /// Counts [beats](crate::BEAT).
    pub beat: u64,
    /// For how long it was being polled between the last two beats.
    pub attended: Duration,
    /// NCCL has given it all messages before this one. So a late rank never looks like a slow NIC.
    pub posted: u64,
    /// The latest [`Plan::arrived`] that it has heard.
    pub acknowledged: u64,
    /// The size of the largest that has yet to arrive.
    pub largest: u32,
    /// The outward meter of its NIC on each route that has a lane.
    pub meters: Vec<(usize, Meter)>,
    /// It has followed all invitations up to this one.
    pub invited: LaneId,
    /// The plan's lanes that have failed at its end.
    pub broken: Vec<LaneId>,
    /// NCCL is waiting for acknowledgements, so none should be put off.
    pub wants_acks: bool,
    /// As [`Plan::is_repeat`].
    pub is_repeat: bool,
    /// Nothing more will be sent.
    pub has_ended: bool,
}
