//! The roll: in which liveness round each host was last heard. Rolls merge in any order, so they spread by gossip.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Bits, Voters};
use crate::Host;

/// A host that has missed this many rounds is a suspect.
const SUSPECT_AFTER: u32 = 2;

/// The last round in which each host is known to have been heard. Merging takes the later of each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Roll {
    round: u32,
    /// The hosts that have answered this round.
    answered: Bits,
    /// The hosts that have missed the previous round too, each with the last round in which it was heard. Every other
    /// host was heard in the previous round, so the map is empty in a healthy job of any size.
    missing: BTreeMap<Host, u32>,
}

impl Roll {
    /// The roll of a new view, whose voters all count as heard.
    pub fn new(voters: &Voters) -> Roll {
        Roll { round: 0, answered: voters.all.clone(), missing: BTreeMap::new() }
    }

    /// Whether a roll from another host is sound.
    pub fn fits(&self, voters: &Voters) -> bool {
        let is_sound = |(&host, &last)| voters.all.contains(host) && last < self.round;
        self.answered.fits(voters.hosts()) && self.missing.iter().all(is_sound)
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn answered(&self) -> &Bits {
        &self.answered
    }

    /// The roll of the next round, which nobody has answered yet.
    pub fn next(&self, voters: &Voters) -> Roll {
        let absent = voters.all.minus(&self.answered);
        let missing = absent.iter().map(|host| (host, self.last(host))).collect();
        Roll { round: self.round.saturating_add(1), answered: Bits::default(), missing }
    }

    pub fn handle_answer(&mut self, host: Host) {
        self.answered.insert(host);
        self.handle_heard(host);
    }

    /// A sign of life is no answer, since it doesn't say what the host knows.
    pub fn handle_heard(&mut self, host: Host) {
        self.missing.remove(&host);
    }

    pub fn missing(&self) -> impl Iterator<Item = Host> {
        self.missing.keys().copied()
    }

    /// Whether every host that is expected to answer has done so.
    pub fn is_whole(&self, voters: &Voters) -> bool {
        self.answered.len() as usize + self.missing.len() >= voters.all.len() as usize
    }

    pub fn merged(&self, other: &Roll) -> Roll {
        let (older, newer) = if self.round < other.round { (self, other) } else { (other, self) };
        let mut roll = newer.clone();
        if older.round == newer.round {
            roll.answered.merge(&older.answered);
        }
        roll.missing.retain(|&host, last| {
            *last = older.last(host).max(*last);
            *last < roll.round.saturating_sub(1)
        });
        roll
    }

    /// The hosts that have missed this many whole rounds in a row.
    pub fn missed(&self, rounds: u32) -> Bits {
        let missing = self.missing.iter().filter(|&(_, &last)| self.round - last > rounds);
        missing.map(|(&host, _)| host).collect()
    }

    pub fn suspects(&self) -> Bits {
        self.missed(SUSPECT_AFTER)
    }

    /// Whether the other roll has later news of a host that this one suspects.
    pub fn is_refuted_by(&self, other: &Roll) -> bool {
        let mut suspects = self.missing.iter().filter(|it| self.round - it.1 > SUSPECT_AFTER);
        suspects.any(|(&host, &last)| other.last(host) > last + 1)
    }

    fn last(&self, host: Host) -> u32 {
        let usual = self.round.saturating_sub(u32::from(!self.answered.contains(host)));
        self.missing.get(&host).copied().unwrap_or(usual)
    }
}
