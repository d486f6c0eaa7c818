//! Letters that can't be acted on yet: their view or their group is unknown, or their step would cost too much.
//!
//! A host starts on a step at a peer's first frame, so that a late rank holds up nothing but its own part. But a
//! step's size is only that peer's word. So beyond a fixed allowance, a step that no rank here has called stays
//! unopened until enough of it has really come. An honest peer loses nothing by that, since its frames are kept.

use super::Node;
use crate::links::Parcel;
use crate::wire::{Message, TeamMessage};
use crate::{GroupId, Memory, Signature, Time};

/// Bounds on the letters that are kept. Honest peers stay far below them.
const MAX_LETTERS: usize = 1 << 20;
const MAX_BYTES: u64 = 4 << 30;

/// The results of steps that no rank here has called may be this large together, on peers' word alone.
const ON_TRUST_BYTES: u64 = 512 << 20;
/// Each byte that is kept vouches for this many more, so that even the largest step opens before any is dropped.
const LEVERAGE: u64 = Signature::MAX_RESULT_BYTES / MAX_BYTES;
/// However small a step is, it has a cost of its own.
const LEAST_STEP_BYTES: u64 = 256 << 10;

pub(super) struct Early<V> {
    letters: Vec<Parcel<V>>,
    bytes: u64,
    /// A step has been opened since the last replay, and some of the letters may be for it.
    pub is_due: bool,
}

impl<V> Early<V> {
    pub fn new() -> Self {
        Early { letters: Vec::new(), bytes: 0, is_due: false }
    }

    fn keep(&mut self, parcel: Parcel<V>) {
        if self.letters.len() < MAX_LETTERS && self.bytes < MAX_BYTES {
            self.bytes += parcel.bytes + parcel.letter.encoded_bytes() as u64;
            self.letters.push(parcel);
        }
    }
}

impl<M: Memory> Node<M> {
    /// Acts on a letter between teams, passes it on, keeps it for later or drops it, according to its stamp.
    pub(super) fn route(&mut self, now: Time, parcel: Parcel<M::Value>) {
        let Message::Team(stamp, message) = &parcel.letter.message else { return };
        let current = match &self.view {
            Some(view) if view.run != stamp.run || view.epoch > stamp.epoch => return,
            view => view.as_ref().is_some_and(|view| view.epoch == stamp.epoch),
        };
        let onward =
            parcel.letter.detour.map(|detour| detour.to).filter(|&to| Some(to) != self.host);
        if let Some(to) = onward.filter(|_| current) {
            self.links.post_to(now, to, parcel);
        } else if current && self.is_ready_for(stamp.group, message) {
            if let Message::Team(stamp, message) = parcel.letter.message {
                self.hear_team(now, stamp.group, message, parcel.payload);
            }
        } else {
            self.early.keep(parcel);
        }
    }

    pub(super) fn replay_early(&mut self, now: Time) {
        for parcel in std::mem::replace(&mut self.early, Early::new()).letters {
            self.route(now, parcel);
        }
    }

    fn is_ready_for(&self, group: GroupId, message: &TeamMessage) -> bool {
        let Some(ledger) = self.ledgers.get(&group) else {
            return matches!(message, TeamMessage::Introduce(_));
        };
        let (TeamMessage::Frame(heading, _) | TeamMessage::Moved(heading, _)) = message else {
            return true;
        };
        if self.transfers.get(group, heading.step).is_some() || !ledger.is_pending(heading.step) {
            return true;
        }
        let sizes = self.transfers.uncalled_bytes();
        let sizes = sizes.chain([heading.signature.result_bytes(ledger.group.ranks.len())]);
        let cost = sizes.map(|bytes| bytes.max(LEAST_STEP_BYTES)).fold(0, u64::saturating_add);
        cost <= ON_TRUST_BYTES + LEVERAGE * self.early.bytes
    }
}

#[cfg(test)]
mod tests;
