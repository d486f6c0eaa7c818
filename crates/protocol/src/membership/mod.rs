//! Who is in the job: start-up, failure detection and agreement on views.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::view::View;
use crate::{AgentId, Card, Config, Fault, Group, Host, Incarnation, Rank, Step, Time};

/// What one host's membership says to another's. It may be lost, repeated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {}

/// What membership needs done.
#[derive(Clone, Debug)]
pub enum Action {
    /// Find out which agent listens at this seed address. If one does, both sides get [`Membership::met`].
    Knock(SocketAddr),
    /// Send a message, directly. Of those that a silent agent has not taken, only the latest few are kept.
    Send(Card, Message),
    /// Acknowledge nothing more in this epoch, and call [`Membership::report`] before anything else.
    Wedge,
    /// Use this view from now on. Epochs only grow, but some may be skipped, and this agent need not be in it.
    Install(Arc<View>),
    /// This local rank cannot be in the job.
    Refuse(Rank, Fault),
    /// The agent has no ranks, and nobody needs it any more.
    Exit,
}

/// One host's part in membership.
pub struct Membership {}

impl Membership {
    /// A host that knows only its seeds.
    pub fn new(now: Time, config: &Config) -> Membership {
        Membership {}
    }

    /// A knock, ours or theirs, found this agent. It may be this agent itself.
    pub fn met(&mut self, now: Time, card: Card) {}

    /// A message has arrived.
    pub fn receive(&mut self, now: Time, from: &Card, message: Message) {}

    /// Something else has arrived straight from this agent. Called at most every 50 ms for each.
    pub fn heard(&mut self, now: Time, agent: AgentId) {}

    /// A connection to this agent broke, and its machine says that it no longer listens.
    pub fn refused(&mut self, now: Time, agent: AgentId) {}

    /// A local rank has begun a life, which ends any earlier one. Before the first view, that is all it takes to be
    /// in it. Afterwards the rank is an outsider until it applies.
    pub fn rank_joined(&mut self, now: Time, rank: Rank, incarnation: Incarnation) {}

    /// A local rank's process has gone. One that left on purpose is dropped only once a step needs it.
    pub fn rank_left(&mut self, now: Time, rank: Rank, on_purpose: bool) {}

    /// A step needs a local member that has left, so it must be dropped now.
    pub fn rank_needed(&mut self, now: Time, rank: Rank) {}

    /// A local outsider has caught up. The wish stands until a view admits it, or its life ends.
    pub fn apply(&mut self, now: Time, rank: Rank) {}

    /// The local members to drop if `max_missing` allows, in place of the last such list. A new view clears it.
    pub fn give_up_on(&mut self, now: Time, ranks: Vec<Rank>) {}

    /// Whether anything here waits for other hosts, and if so, since when most of a step's ranks have been known to
    /// wait too. Called whenever it changes, but only for waits that have lasted 100 ms.
    pub fn set_waiting(&mut self, now: Time, waiting: Waiting) {}

    /// Answers [`Action::Wedge`]: how many steps this host has acknowledged, in each group that it knows of and
    /// takes part in. A group that it takes part in but doesn't list counts as its previous cut.
    pub fn report(&mut self, now: Time, prepared: Vec<(Group, Step)>) {}

    /// Why the job has not started, or why this agent has not found it. Nothing once a view is installed.
    pub fn start_trouble(&self) -> Option<Fault> {
        None
    }

    /// The hosts of the view that nobody seems to hear from, and whether the rest are a quorum.
    pub fn silent(&self, now: Time) -> (Vec<Host>, bool) {
        (Vec::new(), true)
    }

    /// The next thing to do. Also runs timers.
    pub fn poll(&mut self, now: Time) -> Option<Action> {
        None
    }

    /// When [`Membership::poll`] must next be called, if nothing else happens.
    pub fn deadline(&self) -> Option<Time> {
        None
    }
}

/// Whether a host is waiting for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Waiting {
    /// It isn't.
    No,
    /// It is, but most ranks have yet to call, so nobody is to blame.
    Early,
    /// Most ranks have been waiting since then.
    HeldUp(Time),
}
