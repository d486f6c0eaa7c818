//! What the agents of a formation say to each other.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Plan;
use super::pledges::Unbound;
use super::roster::{Hostfile, Roster};
use crate::view::View;
use crate::{AgentId, Bits, Fault, Generation, Lineage, PeerAddress, Seat, Settings, Stall};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Introduces the sender, and invites the receiver to the formation.
    Hello(Hello),
    /// This agent has a lower id than the receiver, and may be in another tree.
    Link(PeerAddress),
    /// From a child.
    Register(Register),
    /// From a parent: the tree's root, and the ranks that it knows to have come, and what it waits for.
    Registered { root: PeerAddress, came: Arc<Bits>, stall: Option<Arc<Stall>> },
    /// From a parent that has enough children: go to this one of them.
    Redirect(PeerAddress),
    /// From a parent: a plan, for consent.
    Propose(Arc<Plan>),
    /// Everyone has consented to the plan of this id.
    Go(u64),
    /// The job has a newer run than the receiver knows of. `is_stalled`: the sender takes part in a formation even so.
    Running { view: Arc<View>, settings: Settings, timeout: Duration, is_stalled: bool },
    /// Answers a `Hello` from an agent that is bound.
    Unbound(Unbound),
    /// The sender is of this lineage, and asks which the receiver is of.
    Canvass(u64),
    /// Answers that, from a launcher that a view or plan of `lineage` has listed.
    Witness { asker: u64, lineage: u64, seat: Seat },
    /// Answers a `Hello` with another hostfile. `has_run`: the sender's job has begun.
    OtherHostfile { theirs: Hostfile, has_run: bool },
    /// This agent said that the job runs already.
    Ask(PeerAddress),
    /// The job cannot start as it was launched, which was found out so long ago.
    Fail { fault: Box<Fault>, age_ms: u32 },
}

impl Message {
    /// The third agent that the receiver may now have to reach.
    pub fn named(&self) -> Option<&PeerAddress> {
        match self {
            Message::Link(addr) | Message::Redirect(addr) | Message::Ask(addr) => Some(addr),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub settings: Option<Settings>,
    pub hostfile: Option<Hostfile>,
    pub root: AgentId,
    /// The receiver is asked to introduce itself in return.
    pub answer: bool,
    /// The sender's run is of a plain job, some of whose ranks will start again only when all do.
    pub is_broken: bool,
    pub standing: Standing,
}

/// How far an agent has followed the job.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub lineage: Lineage,
    /// The newest plan that it knows to have been carried out, and the run that it is in.
    pub generation: Generation,
    pub run: Option<u64>,
    /// It has consented to a plan, and doesn't know what became of it.
    pub is_bound: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    pub sequence: u64,
    pub roster: Roster,
    /// The plan that the child holds, and the agents of its subtree that consent, by their positions in it.
    pub plan: Option<u64>,
    pub consents: Bits,
}
