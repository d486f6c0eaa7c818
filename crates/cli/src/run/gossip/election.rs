//! How a spare wins a vacant place: by the votes of a majority of all hosts.
//!
//! A vote is a lease. Any two majorities share a host, and that host votes for no other spare until its lease has run out.
//! The winner counts only votes that it asked for within half of a lease, which leaves the other half to spread the news.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::roster::{HostIndex, Place, Title};

/// A spare's request for votes. A vote sends it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub place: Place,
    pub title: Title,
    /// On the spare's own clock.
    made_at: Duration,
}

/// One host's part, both as a voter and as a candidate.
pub struct Election {
    lease: Duration,
    majority: usize,
    /// For each place, who has this host's vote, and until when.
    given: BTreeMap<Place, (HostIndex, Duration)>,
    own: Option<(Claim, BTreeSet<HostIndex>)>,
}

impl Election {
    pub fn new(hosts: usize, lease: Duration) -> Election {
        Election { lease, majority: hosts / 2 + 1, given: BTreeMap::new(), own: None }
    }

    /// Begins to collect votes, unless an earlier claim is too young to give up.
    pub fn stand(&mut self, now: Duration, place: Place, title: Title) -> Option<Claim> {
        if self.own.as_ref().is_some_and(|(claim, _)| now < claim.made_at + self.lease / 8) {
            return None;
        }
        let claim = Claim { place, title, made_at: now };
        self.own = Some((claim, BTreeSet::new()));
        Some(claim)
    }

    /// Gives this host's vote, if no other spare has it.
    pub fn vote(&mut self, now: Duration, claim: Claim) -> bool {
        let is_taken = |&(host, until): &(_, _)| host != claim.title.host && now < until;
        if self.given.get(&claim.place).is_some_and(is_taken) {
            return false;
        }
        self.given.insert(claim.place, (claim.title.host, now + self.lease));
        true
    }

    /// Takes back the votes given to hosts that have a place by now. Such a host counts no more votes, and its lease would
    /// keep the next spare waiting.
    pub fn release(&mut self, holders: &[HostIndex]) {
        self.given.retain(|_, (host, _)| !holders.contains(host));
    }

    /// Counts a vote, and returns whether it has won the place.
    pub fn count(&mut self, now: Duration, voter: HostIndex, claim: Claim) -> bool {
        let Some((_, votes)) = self.own.as_mut().filter(|(own, _)| *own == claim) else {
            return false;
        };
        votes.insert(voter);
        votes.len() >= self.majority && now < claim.made_at + self.lease / 2
    }
}
