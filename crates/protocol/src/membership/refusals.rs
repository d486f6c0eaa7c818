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
    is_believed: bool,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A refusal is believed once they have gone on for `grace`. Says whether that is news.
    pub fn handle_refused(&mut self, now: Time, agent: AgentId, grace: Duration) -> bool {
        let first = Refusal { since: now, views_outlived: 0, is_believed: false };
        let refusal = self.0.entry(agent).or_insert(first);
        now - refusal.since >= grace && !std::mem::replace(&mut refusal.is_believed, true)
    }

    /// Whether it has refused a connection and not been heard since, be that believed or not.
    pub fn has_refused(&self, agent: AgentId) -> bool {
        self.0.contains_key(&agent)
    }

    /// Says whether that takes a refusal back.
    pub fn handle_heard(&mut self, agent: AgentId) -> bool {
        self.0.remove(&agent).is_some_and(|refusal| refusal.is_believed)
    }

    pub fn handle_view(&mut self, view: &View) {
        self.0.retain(|&agent, refusal| {
            refusal.views_outlived =
                refusal.views_outlived.saturating_add(refusal.is_believed.into());
            view.host_of(agent).is_some()
        });
    }

    /// Since when this agent has been taken for dead, if it is.
    pub fn dead_since(&self, agent: AgentId) -> Option<Time> {
        let stands = |it: &&Refusal| it.is_believed && it.views_outlived < PROOF_OF_LIFE;
        self.0.get(&agent).filter(stands).map(|it| it.since)
    }

    pub fn is_dead(&self, agent: AgentId) -> bool {
        self.dead_since(agent).is_some()
    }

    pub fn dead_hosts(&self, view: &View) -> Bits {
        let dead = self.0.keys().filter(|&&agent| self.is_dead(agent));
        dead.filter_map(|&agent| view.host_of(agent)).collect()
    }
}
