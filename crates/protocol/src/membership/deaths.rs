//! Which seats are known to be dead: their launcher has left, or the operator has said so.
//!
//! Silence never gets a seat in here. A seat that is here doesn't count as absent from a formation, and a spare may take
//! its place at once. The set spreads by gossip and in offers, since it matters most when no view can follow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AgentId, MAX_HOSTS, Seat};

/// The latest word on each seat that has ever died.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Deaths(BTreeMap<Seat, Word>);

/// The greater of two words is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Word {
    /// How often the seat has died or come back, so an odd count means dead.
    count: u32,
    /// The agent that died, if that is known. Its late messages don't bring the seat back.
    agent: Option<AgentId>,
}

impl Deaths {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, seat: Seat) -> bool {
        self.0.get(&seat).is_some_and(|word| word.count % 2 == 1)
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> {
        self.0.keys().copied().filter(|&seat| self.contains(seat))
    }

    /// The seats that were dead then, and have not come back in between.
    pub fn unchanged_since(&self, then: &Deaths) -> impl Iterator<Item = Seat> {
        self.seats().filter(|seat| self.0.get(seat) == then.0.get(seat))
    }

    /// Whether this very agent, on this seat, is dead. A later one there is not.
    pub fn names(&self, seat: Seat, agent: AgentId) -> bool {
        self.contains(seat) && self.0[&seat].agent.is_none_or(|dead| dead == agent)
    }

    /// Whether this agent is said to be dead.
    pub fn accuses(&self, agent: AgentId) -> bool {
        self.0.values().any(|word| word.count % 2 == 1 && word.agent == Some(agent))
    }

    pub fn declare(&mut self, seat: Seat, agent: Option<AgentId>) {
        let word = self.0.entry(seat).or_default();
        *word = Word { count: word.count.saturating_add(1) | 1, agent };
    }

    /// An agent has shown itself on this seat. Says whether that brings the seat back.
    pub fn handle_alive(&mut self, seat: Seat, agent: AgentId) -> bool {
        self.0.get(&seat).is_some_and(|word| word.agent != Some(agent)) && self.refute(seat)
    }

    /// The seat is alive, whatever has been said. Says whether that is news.
    pub fn refute(&mut self, seat: Seat) -> bool {
        let word = self.0.get_mut(&seat).filter(|word| word.count % 2 == 1);
        word.map(|word| word.count = word.count.wrapping_add(1)).is_some()
    }

    /// Adds what another agent knows, and says whether any of it is new.
    pub fn merge(&mut self, other: &Deaths) -> bool {
        let mut is_news = false;
        for (&seat, &word) in other.0.range(..2 * MAX_HOSTS) {
            if self.0.get(&seat) < Some(&word) {
                self.0.insert(seat, word);
                is_news = true;
            }
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_agent_brings_a_seat_back() {
        let mut deaths = Deaths::default();
        deaths.declare(3, Some(AgentId(1)));
        let stale = deaths.clone();
        assert!(!deaths.handle_alive(3, AgentId(1)) && deaths.contains(3));
        assert!(deaths.handle_alive(3, AgentId(2)) && !deaths.contains(3));
        assert!(!deaths.merge(&stale) && !deaths.contains(3));
        deaths.declare(3, Some(AgentId(2)));
        assert_eq!(Vec::from_iter(deaths.seats()), [3]);
        assert_eq!(deaths.unchanged_since(&stale).count(), 0);
    }
}
