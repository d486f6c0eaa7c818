//! One host's share of a job.
#![allow(unused_variables, dead_code)]

use std::net::SocketAddr;

use crate::local::{Notice, Request};
use crate::wire::Packet;
use crate::{
    AgentId, Card, Config, Fault, Incarnation, LaneId, Memory, Rail, Rank, Settings, Time,
};

/// What a node needs its driver to do.
pub enum Output<M: Memory> {
    /// Exchange cards with whoever listens at this seed address, and hang up. Both sides get [`Node::met`].
    Knock(SocketAddr),
    /// Connect to an agent on one rail. Answered by [`Node::lane_up`] or [`Node::dial_failed`].
    Dial(Card, Rail),
    /// Close a lane. No [`Node::lane_down`] is owed for it.
    HangUp(LaneId),
    /// Send a packet and its payload. The node limits what is in flight, so the driver always takes it.
    Send(LaneId, Packet, Option<M::Value>),
    /// Tell a local rank something.
    Notify(Rank, Notice<M::Buffer>),
    /// The job no longer needs this agent.
    Exit,
}

/// One host's share of a job.
pub struct Node<M: Memory> {
    memory: M,
}

impl<M: Memory> Node<M> {
    /// A node that has no ranks yet, and knows only its seeds.
    pub fn new(now: Time, config: Config, memory: M) -> Self {
        Node { memory }
    }

    /// The driver's own storage.
    pub fn memory(&mut self) -> &mut M {
        &mut self.memory
    }

    /// A local process wants to be this rank. After an error, the node knows nothing of that process.
    pub fn rank_joined(
        &mut self,
        now: Time,
        rank: Rank,
        incarnation: Incarnation,
        settings: &Settings,
    ) -> Result<(), Box<Fault>> {
        Ok(())
    }

    /// A local rank has sent something. One that breaks the rules gets [`Notice::Refused`].
    pub fn request(&mut self, now: Time, rank: Rank, request: Request<M::Input>) {}

    /// A local rank's process has gone. Not owed after [`Request::Close`] or [`Notice::Refused`].
    pub fn rank_lost(&mut self, now: Time, rank: Rank) {}

    /// A knock, ours or theirs, found this agent.
    pub fn met(&mut self, now: Time, card: Card) {}

    /// An authenticated lane is open, whichever side dialled.
    pub fn lane_up(&mut self, now: Time, lane: LaneId, peer: Card, rail: Rail) {}

    /// A lane broke, or delivered something damaged. What was in flight on it is sent again.
    pub fn lane_down(&mut self, now: Time, lane: LaneId) {}

    /// A dial came to nothing. `refused`: the machine answered, but that agent isn't there.
    pub fn dial_failed(&mut self, now: Time, peer: AgentId, rail: Rail, refused: bool) {}

    /// A packet has arrived intact. A lane delivers its packets in order, each once, until it goes down.
    pub fn receive(&mut self, now: Time, lane: LaneId, packet: Packet, payload: Option<M::Value>) {}

    /// The next thing to do. Call it until it gives nothing, after any batch of events and at the deadline.
    pub fn poll(&mut self, now: Time) -> Option<Output<M>> {
        None
    }

    /// When [`Node::poll`] must next be called, if nothing else happens.
    pub fn deadline(&self) -> Option<Time> {
        None
    }
}
