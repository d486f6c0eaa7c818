//! Pulling a past result, or a snapshot, from hosts that have it.
//!
//! Pieces are asked of several donors at once, so that catching up takes little from any one of them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crate::wire::About;
use crate::{AgentId, Card, Memory, Signature, Time};

const PIECE_BYTES: u64 = 64 << 10;
const PIECES_ASKED: usize = 24;
/// A donor that has sent nothing for this long has its pieces asked of others.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How long to leave a donor that says "later".
const RETRY: Duration = Duration::from_millis(20);
/// Once some donor has said that the item is gone, one that stays silent this often isn't waited for.
const SILENCES: u32 = 3;

/// The bytes of one piece of an item, if it has that piece. Even an empty item has piece 0.
pub(crate) fn piece_of(bytes: u64, piece: u32) -> Option<Range<u64>> {
    let start = u64::from(piece) * PIECE_BYTES;
    (piece == 0 || start < bytes).then(|| start..bytes.min(start + PIECE_BYTES))
}

struct Donor {
    card: Card,
    asked: Vec<u32>,
    /// If pieces are asked, when it must have answered. Otherwise when it may be asked again.
    due: Time,
    silences: u32,
    lacks: bool,
}

pub(crate) struct Fetch<M: Memory> {
    donors: Vec<Donor>,
    /// Known from piece 0.
    whole: Option<(About, M::Buffer)>,
    /// The pieces whose turn has come, and those of them that no donor is being asked for.
    lacking: BTreeSet<u32>,
    unasked: BTreeSet<u32>,
    /// The rest. How many there are is a donor's word, so they take no room.
    later: Range<u32>,
    hopeless: bool,
}

impl<M: Memory> Fetch<M> {
    pub fn new(now: Time, donors: Vec<Card>) -> Self {
        let donor = |card| Donor { card, asked: Vec::new(), due: now, silences: 0, lacks: false };
        let donors = donors.into_iter().map(donor).collect();
        let (lacking, unasked) = ([0].into(), [0].into());
        Fetch { donors, whole: None, lacking, unasked, later: 0..0, hopeless: false }
    }

    /// The next piece to ask for, and of whom.
    pub fn ask(&mut self, now: Time) -> Option<(Card, u32)> {
        for donor in
            self.donors.iter_mut().filter(|donor| !donor.asked.is_empty() && donor.due <= now)
        {
            self.unasked.extend(donor.asked.drain(..).filter(|piece| self.lacking.contains(piece)));
            donor.silences += 1;
            donor.due = now + RETRY;
        }
        if self.donors.iter().map(|donor| donor.asked.len()).sum::<usize>() >= PIECES_ASKED {
            return None;
        }
        let willing =
            |donor: &&mut Donor| !donor.lacks && (!donor.asked.is_empty() || donor.due <= now);
        let donors = self.donors.iter_mut().filter(willing);
        let donor = donors.min_by_key(|donor| (donor.silences, donor.asked.len()))?;
        let piece = self.unasked.pop_first().or_else(|| self.later.next())?;
        self.lacking.insert(piece);
        if donor.asked.is_empty() {
            donor.due = now + ANSWER_WITHIN;
        }
        donor.asked.push(piece);
        Some((donor.card.clone(), piece))
    }

    pub fn take_piece(
        &mut self,
        now: Time,
        memory: &mut M,
        (from, piece): (AgentId, u32),
        about: Option<About>,
        value: Option<M::Value>,
    ) {
        if let Some(about) = about.filter(|_| self.whole.is_none()) {
            let sane = about.bytes <= Signature::MAX_RESULT_BYTES;
            let Some(buffer) = sane.then(|| memory.allocate(about.bytes)).flatten() else {
                self.hopeless = true;
                return;
            };
            self.later = 1..about.bytes.div_ceil(PIECE_BYTES) as u32;
            self.whole = Some((about, buffer));
        }
        let Some((about, buffer)) = &self.whole else { return };
        let length = value.as_ref().map_or(0, |value| memory.value_bytes(value));
        let Some(bytes) =
            piece_of(about.bytes, piece).filter(|bytes| bytes.end - bytes.start == length)
        else {
            return;
        };
        self.unasked.remove(&piece);
        if let Some(value) = value.filter(|_| length > 0 && self.lacking.contains(&piece)) {
            memory.store(buffer, bytes.start, &value);
        }
        self.lacking.remove(&piece);
        if let Some(donor) = self.donors.iter_mut().find(|donor| donor.card.id == from) {
            donor.asked.retain(|&asked| asked != piece);
            donor.silences = 0;
            donor.due = if donor.asked.is_empty() { now } else { now + ANSWER_WITHIN };
        }
    }

    /// A donor doesn't have the item: not yet if `later`, or else not any more.
    pub fn take_refusal(&mut self, now: Time, from: AgentId, later: bool) {
        if let Some(donor) = self.donors.iter_mut().find(|donor| donor.card.id == from) {
            self.unasked.extend(donor.asked.drain(..).filter(|piece| self.lacking.contains(piece)));
            (donor.lacks, donor.due) = (!later, now + RETRY);
        }
    }

    /// Whether any of the item has come.
    pub fn has_begun(&self) -> bool {
        self.whole.is_some()
    }

    /// What was fetched, once all of it is there.
    pub fn finished(&self) -> Option<&(About, M::Buffer)> {
        self.whole.as_ref().filter(|_| self.lacking.is_empty() && self.later.is_empty())
    }

    /// Whether nobody is left to ask.
    pub fn failed(&self) -> bool {
        let refused = self.donors.is_empty() || self.donors.iter().any(|donor| donor.lacks);
        self.hopeless
            || refused && self.donors.iter().all(|donor| donor.lacks || donor.silences >= SILENCES)
    }

    /// Whether this host has no room for the item, which says nothing about the donors.
    pub fn is_hopeless(&self) -> bool {
        self.hopeless
    }

    /// Whether every donor has stopped answering.
    pub fn is_ignored(&self) -> bool {
        self.donors.iter().all(|donor| donor.silences >= SILENCES)
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        self.donors.iter().map(|donor| donor.due).filter(|&due| due > now).min()
    }
}
