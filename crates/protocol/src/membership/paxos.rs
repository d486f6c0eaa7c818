//! Single-decree Paxos, as one piece of state that hosts merge.
//!
//! A host promises the highest ballot that it has seen, and accepts only that ballot's proposal. Promises and the
//! highest vote always travel together, so whoever holds a host's promise also holds a vote at least as high as any
//! that host accepted before it promised. That is all a proposer needs from Paxos's first phase, by whatever route
//! the promises came.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Bits, Change, Voters};
use crate::Host;

/// The number of one attempt to choose. Each has one proposer.
pub type Ballot = u32;

/// What is known of the attempts to choose one view's successor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Paxos {
    ballot: Ballot,
    /// The hosts that will accept nothing below `ballot`.
    promised: Bits,
    /// The highest proposal, which may be of an earlier ballot.
    vote: Option<Vote>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Vote {
    ballot: Ballot,
    change: Arc<Change>,
    accepted: Bits,
}

impl Paxos {
    /// The highest ballot.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// Whether that ballot has its proposal.
    pub fn is_proposed(&self) -> bool {
        self.vote.as_ref().is_some_and(|vote| vote.ballot == self.ballot)
    }

    /// Whether any ballot is known to have had a proposal.
    pub fn has_vote(&self) -> bool {
        self.vote.is_some()
    }

    /// The hosts that have done their part in the ballot's current phase.
    pub fn answered(&self) -> &Bits {
        self.vote.as_ref().filter(|_| self.is_proposed()).map_or(&self.promised, |v| &v.accepted)
    }

    /// Adds what another host knows, and says whether any of it is new.
    pub fn merge(&mut self, other: &Paxos) -> bool {
        let mut changed = self.raise(other.ballot);
        if other.ballot == self.ballot {
            changed |= self.promised.merge(&other.promised);
        }
        match (&mut self.vote, &other.vote) {
            (_, None) => {}
            (Some(mine), Some(theirs)) if mine.ballot > theirs.ballot => {}
            (Some(mine), Some(theirs)) if mine.ballot == theirs.ballot => {
                changed |= mine.accepted.merge(&theirs.accepted);
            }
            (mine, theirs) => (*mine, changed) = (theirs.clone(), true),
        }
        changed
    }

    /// Moves on to a higher ballot, and says whether it is one.
    pub fn raise(&mut self, ballot: Ballot) -> bool {
        let higher = ballot > self.ballot;
        if higher {
            (self.ballot, self.promised) = (ballot, Bits::default());
        }
        higher
    }

    /// Plays the acceptor, and says whether there was anything to do.
    pub fn answer(&mut self, me: Host) -> bool {
        let current = self.vote.as_mut().filter(|vote| vote.ballot == self.ballot);
        current.is_some_and(|vote| vote.accepted.insert(me)) | self.promised.insert(me)
    }

    /// What the ballot's proposer may propose now: an earlier proposal, which may have been chosen, or else a `draft`.
    pub fn proposal(
        &self,
        voters: &Voters,
        draft: impl FnOnce() -> Option<Change>,
    ) -> Option<Arc<Change>> {
        if self.is_proposed() || !voters.is_majority(&self.promised) {
            return None;
        }
        self.vote.as_ref().map(|vote| vote.change.clone()).or_else(|| draft().map(Arc::new))
    }

    /// Plays the proposer, with what [`Paxos::proposal`] gave.
    pub fn propose(&mut self, change: Arc<Change>) {
        self.vote = Some(Vote { ballot: self.ballot, change, accepted: Bits::default() });
    }

    /// The change that a majority has accepted in one ballot.
    pub fn chosen(&self, voters: &Voters) -> Option<&Arc<Change>> {
        let vote = self.vote.as_ref()?;
        voters.is_majority(&vote.accepted).then_some(&vote.change)
    }

    /// Whether state from outside can be merged into this.
    pub(super) fn can_take(&self, other: &Paxos, voters: &Voters) -> bool {
        let fits = |vote: &Vote| {
            let ignored = self.vote.as_ref().is_some_and(|mine| mine.ballot >= vote.ballot);
            vote.ballot <= other.ballot
                && vote.accepted.fits(voters.hosts())
                && (ignored || vote.change.fits(voters))
        };
        other.promised.fits(voters.hosts()) && other.vote.as_ref().is_none_or(fits)
    }
}
