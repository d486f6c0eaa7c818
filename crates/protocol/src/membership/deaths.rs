//! Which seats are known to be dead: their launcher has left, or the operator has said so.
//!
//! Silence never gets a seat in here. A spare may take such a seat's place at once. The set spreads by gossip and in offers,
//! since it matters most when no view can follow.
//!
//! Any seat may be launched again without this agent's hearing of it. So a formation's count believes only two kinds of word:
//! an elector's own, in the term in which it left, and the operator's, until the job has gone on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::{MAX_SEATS, Term};
use crate::{AgentId, Seat};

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
    proof: Proof,
}

/// What a formation may conclude from a death.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Proof {
    /// The operator says that the seat has no launcher.
    Evicted,
    /// Its launcher was an elector of this term, and agreed to nothing later.
    LeftIn(Term),
    #[default]
    Nothing,
    /// As `LeftIn`, and its host had been in a run from nothing, and had released no commit.
    LeftUntrainedIn(Term),
}

impl Proof {
    fn term(self) -> Option<Term> {
        match self {
            Proof::LeftIn(term) | Proof::LeftUntrainedIn(term) => Some(term),
            Proof::Evicted | Proof::Nothing => None,
        }
    }
}

impl Deaths {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, seat: Seat) -> bool {
        self.0.get(&seat).is_some_and(|word| word.count % 2 == 1)
    }

    pub fn is_evicted(&self, seat: Seat) -> bool {
        self.contains(seat) && self.0[&seat].proof == Proof::Evicted
    }

    pub fn has_left_in(&self, seat: Seat, term: Term) -> bool {
        self.0.get(&seat).is_some_and(|word| word.proof.term() == Some(term))
    }

    pub fn has_left_untrained_in(&self, seat: Seat, term: Term) -> bool {
        self.contains(seat) && self.0[&seat].proof == Proof::LeftUntrainedIn(term)
    }

    /// Whether this very agent left as an elector of this term or an earlier one.
    pub fn has_left(&self, seat: Seat, agent: AgentId, by: Term) -> bool {
        let word = self.0.get(&seat);
        let term = word.filter(|it| it.agent == Some(agent)).and_then(|it| it.proof.term());
        term.is_some_and(|term| term.lineage == by.lineage && term <= by)
    }

    /// The job has gone on, so evicted hosts may be launched again. Says whether there were any.
    pub fn end_evictions(&mut self) -> bool {
        let evicted = self.0.values_mut().filter(|word| word.proof == Proof::Evicted);
        evicted.fold(false, |_, word| (word.proof = Proof::Nothing, true).1)
    }

    /// Whether this very agent, on this seat, is dead. A later one there is not.
    pub fn names(&self, seat: Seat, agent: AgentId) -> bool {
        self.contains(seat) && self.0[&seat].agent.is_none_or(|dead| dead == agent)
    }

    /// Whether this agent is said to be dead.
    pub fn accuses(&self, agent: AgentId) -> bool {
        self.0.values().any(|word| word.count % 2 == 1 && word.agent == Some(agent))
    }

    pub fn declare(&mut self, seat: Seat, agent: Option<AgentId>, proof: Proof) {
        let word = self.0.entry(seat).or_default();
        *word = Word { count: word.count.saturating_add(1) | 1, agent, proof };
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
        for (&seat, &word) in other.0.range(..MAX_SEATS) {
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
        deaths.declare(3, Some(AgentId(1)), Proof::Nothing);
        let stale = deaths.clone();
        assert!(!deaths.handle_alive(3, AgentId(1)) && deaths.contains(3));
        assert!(deaths.handle_alive(3, AgentId(2)) && !deaths.contains(3));
        assert!(!deaths.merge(&stale) && !deaths.contains(3));
        deaths.declare(3, Some(AgentId(2)), Proof::Nothing);
        assert!(deaths.contains(3));
    }

    #[test]
    fn gossip_does_not_renew_an_eviction() {
        let mut deaths = Deaths::default();
        deaths.declare(3, None, Proof::Evicted);
        let mut stale = deaths.clone();
        assert!(deaths.end_evictions() && !deaths.merge(&stale) && !deaths.is_evicted(3));
        assert!(stale.merge(&deaths) && !stale.is_evicted(3) && stale.contains(3));
    }
}
