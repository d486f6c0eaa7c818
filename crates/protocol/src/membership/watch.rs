//! What an agent notes over time about its run: which places are empty, who has called from outside the view, and for how
//! long the run has seemed unable to go on.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Bits;
use crate::{AgentId, Host, PeerAddress, Seat, Time};

/// A run that seems unable to go on gets this long, before its agents begin to offer.
pub(super) const DOUBT: Duration = Duration::from_secs(1);

/// For how long a call from a learner or an invitation to a formation counts. Both are repeated far more often.
pub(super) const LEASE: Duration = Duration::from_secs(2);

/// Bounds what strangers can make an agent hold.
const MAX_GUESTS: usize = 256;

#[derive(Default)]
pub(super) struct Watch {
    /// Since when each place has had no agent, or none that answers.
    empty_since: BTreeMap<Host, Time>,
    /// The learners that have called lately, and when.
    guests: BTreeMap<AgentId, (PeerAddress, Time)>,
    /// The spares that have called on any voter lately, and when that was last news here.
    spares: BTreeMap<Seat, Time>,
    troubled_since: Option<Time>,
    invited_until: Time,
}

impl Watch {
    pub fn set_empty(&mut self, now: Time, places: &Bits) {
        let since = |place| (place, self.empty_since.get(&place).copied().unwrap_or(now));
        self.empty_since = places.iter().map(since).collect();
        self.guests.retain(|_, &mut (_, at)| now < at + LEASE);
        self.spares.retain(|_, &mut at| now < at + LEASE);
    }

    /// The places that have been empty for this long.
    pub fn empty_for(&self, now: Time, time: Duration) -> Bits {
        self.empty_since.iter().filter(|&(_, &since)| now - since >= time).map(|it| *it.0).collect()
    }

    pub fn handle_guest(&mut self, now: Time, addr: &PeerAddress) {
        if self.guests.len() < MAX_GUESTS || self.guests.contains_key(&addr.id) {
            self.guests.insert(addr.id, (addr.clone(), now));
        }
    }

    pub fn guests(&self) -> impl Iterator<Item = &PeerAddress> {
        self.guests.values().map(|(addr, ..)| addr)
    }

    /// Says whether to tell the other voters.
    pub fn handle_spare(&mut self, now: Time, seat: Seat) -> bool {
        let is_news = self.spares.get(&seat).is_none_or(|&at| at + LEASE / 3 <= now);
        self.spares.extend(is_news.then_some((seat, now)));
        is_news
    }

    pub fn spares(&self) -> impl Iterator<Item = Seat> {
        self.spares.keys().copied()
    }

    pub fn handle_invitation(&mut self, now: Time) {
        self.invited_until = now + LEASE;
    }

    pub fn is_invited(&self, now: Time) -> bool {
        now < self.invited_until
    }

    /// Says whether the trouble has lasted.
    pub fn set_troubled(&mut self, now: Time, is_troubled: bool) -> bool {
        self.troubled_since = is_troubled.then(|| self.troubled_since.unwrap_or(now));
        self.troubled_since.is_some_and(|since| now - since >= DOUBT)
    }

    /// Whether anything here will change with time alone.
    pub fn is_timing(&self) -> bool {
        self.troubled_since.is_some()
    }
}
