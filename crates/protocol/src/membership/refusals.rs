//! Which agents are taken for dead because their machines refuse connections.
//!
//! A firewall that rejects gives the same answer as a machine whose agent has died. So a refusal is an accusation, and
//! the accused can disprove it: by being heard here, or by taking part in view changes through other hosts.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Bits;
use crate::view::View;
use crate::{AgentId, Time};

/// An agent that refuses connections, but stays in this many new views, is alive behind a firewall. One view is no
/// proof, since the agent may have died just after it reported.
const PROOF_OF_LIFE: u8 = 2;

/// The agents of the view that have refused a connection, and have not been heard since.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<AgentId, Refusal>);

struct Refusal {
    since: Time,
    views_outlived: u8,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Says whether the refusal is news.
    pub fn handle_refused(&mut self, now: Time, agent: AgentId) -> bool {
        let is_news = !self.0.contains_key(&agent);
        self.0.entry(agent).or_insert(Refusal { since: now, views_outlived: 0 });
        is_news
    }

    /// Says whether that takes a refusal back.
    pub fn handle_heard(&mut self, agent: AgentId) -> bool {
        self.0.remove(&agent).is_some()
    }

    pub fn handle_view(&mut self, view: &View) {
        self.0.retain(|&agent, refusal| {
            refusal.views_outlived = refusal.views_outlived.saturating_add(1);
            view.host_of(agent).is_some()
        });
    }

    /// Since when this agent has been taken for dead, if it is.
    pub fn dead_since(&self, agent: AgentId) -> Option<Time> {
        self.0.get(&agent).filter(|it| it.views_outlived < PROOF_OF_LIFE).map(|it| it.since)
    }

    pub fn is_dead(&self, agent: AgentId) -> bool {
        self.dead_since(agent).is_some()
    }

    pub fn dead_hosts(&self, view: &View) -> Bits {
        let dead = self.0.keys().filter(|&&agent| self.is_dead(agent));
        dead.filter_map(|&agent| view.host_of(agent)).collect()
    }
}

/// A second refusal confirms the first if it comes at least this much later. The next dial does, after half a second,
/// and those on other rails don't.
const CONFIRMED_AFTER: Duration = Duration::from_millis(400);

/// When each agent first refused a connection, if it has not been heard since.
///
/// Where no replacement can come, one refusal would end the job. So there it takes two, which leaves a firewall as much
/// time as the promise of an error within a second allows.
#[derive(Default)]
pub(super) struct FirstRefusals(BTreeMap<AgentId, Time>);

impl FirstRefusals {
    /// Says whether this refusal confirms an earlier one.
    pub fn handle_refused(&mut self, now: Time, agent: AgentId) -> bool {
        *self.0.entry(agent).or_insert(now) + CONFIRMED_AFTER <= now
    }

    pub fn handle_heard(&mut self, agent: AgentId) {
        self.0.remove(&agent);
    }

    /// Returns the agents that the view lacks. That confirms their refusals too, since nobody dials them again.
    pub fn handle_view(&mut self, view: &View) -> Vec<AgentId> {
        let gone = self.0.extract_if(.., |&agent, _| view.host_of(agent).is_none());
        gone.map(|(agent, _)| agent).collect()
    }
}
