//! Routes round dead paths during start-up, when there is no view yet for the transport to choose relays from.
//!
//! An agent learns of another either by meeting it, or from an agent that names it. So if the direct path is dead, there
//! is a way through the agent that named it, and so on. A relayed message lists where it has been, for the answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::{AgentId, PeerAddress, Time};

/// An agent that was named this long ago, and has not been heard directly since, may be behind a dead path. It is well
/// below the time for which a child waits for a new parent.
const DETOUR_AFTER: Duration = Duration::from_secs(1);

/// The most agents to remember in either list. Only a parent and its children need a detour for long.
const MAX_AGENTS: usize = 64;

/// The most paths that a message may cross.
pub(super) const MAX_HOPS: usize = 8;

#[derive(Default)]
pub(super) struct Detours {
    /// When, who was named, and by whom. Oldest first.
    named: VecDeque<(Time, AgentId, PeerAddress)>,
    /// For each agent that may not be reached directly, the one that comes before it on the way.
    via: BTreeMap<AgentId, PeerAddress>,
}

impl Detours {
    pub fn via(&self, agent: AgentId) -> Option<&PeerAddress> {
        self.via.get(&agent)
    }

    pub fn handle_named(&mut self, now: Time, agent: AgentId, by: &PeerAddress) {
        if agent != by.id && self.named.len() < MAX_AGENTS {
            self.named.push_back((now, agent, by.clone()));
        }
    }

    pub fn handle_heard_directly(&mut self, agent: AgentId) {
        self.named.retain(|&(_, named, _)| named != agent);
        self.via.remove(&agent);
    }

    /// A message has come through these agents, its author first.
    pub fn handle_relayed(&mut self, trail: &[PeerAddress]) {
        trail.windows(2).for_each(|pair| self.add(pair[0].id, pair[1].clone()));
    }

    /// It sets no timer, since start-up's heartbeats come often enough. While all acks are late, a detour would only add load.
    pub fn poll(&mut self, now: Time, ack_delay: Duration) {
        let wait = DETOUR_AFTER + 2 * ack_delay;
        while self.named.front().is_some_and(|&(at, ..)| at + wait <= now)
            && let Some((_, agent, by)) = self.named.pop_front()
        {
            self.add(agent, by);
        }
    }

    fn add(&mut self, agent: AgentId, via: PeerAddress) {
        if self.via.len() >= MAX_AGENTS && !self.via.contains_key(&agent) {
            // The lowest ids are kept, since a parent has one. A child shows its way again with each heartbeat.
            self.via.pop_last();
        }
        self.via.insert(agent, via);
    }
}
