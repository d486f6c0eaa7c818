//! Keeps detours from overflowing the queue of a NIC that they share with its own rank.
//!
//! Each lane that sends keeps some hundred KB in the NIC's queue. If one more finds that full, TCP has nothing in flight to
//! wake it, and sleeps for 200 ms. So while a NIC carries detours, all of the host's ranks take turns at it: a message starts
//! when half of the one before should be left. The lane that has waited longest goes next.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Time;
use crate::board::micros;

/// Two shorter messages would not keep a NIC busy until the first is acknowledged, so they take no turns.
const SHORTEST_TURN: Duration = Duration::from_millis(1);
/// A turn lapses after this many times its message's nominal time, since its NIC or its rank may have died.
const TURN_LASTS: u32 = 4;
/// For how long after a detour a NIC's own rank goes on taking turns.
const SHARING_LASTS: Duration = Duration::from_secs(1);
/// A detour counts as having waited for this many messages already, since its ring has the least slack.
const HEAD_START: u32 = 4;
/// For how long the lane that is next keeps its place without asking again.
const CLAIM_LASTS: Duration = Duration::from_millis(2);

/// One for each NIC on the board. All fields are times in microseconds.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Turnstile {
    taken_until: [AtomicU64; 2],
    /// When the NIC should have sent all that it has been given.
    busy_until: AtomicU64,
    shared_until: AtomicU64,
    /// Since when the lane that is next has waited.
    claimed_since: AtomicU64,
    claimed_until: AtomicU64,
}

/// Leave to send a message. Dropping it ends its turn, if it has needed one.
#[derive(Default)]
pub(crate) struct Pass<'a>(Option<(&'a AtomicU64, u64)>);

impl Turnstile {
    /// Lets a message through that should take `time`, unless it has to ask again. It first asked at `since`.
    pub fn enter(
        &self,
        now: Time,
        since: Time,
        time: Duration,
        is_detour: bool,
    ) -> Option<Pass<'_>> {
        let is_past = |time: &AtomicU64| time.load(Relaxed) <= micros(now);
        if time < SHORTEST_TURN || !is_detour && is_past(&self.shared_until) {
            return Some(Pass(None));
        }
        if is_detour {
            self.shared_until.store(micros(now + SHARING_LASTS), Relaxed);
        }
        let since = micros(if is_detour { since.saturating_sub(HEAD_START * time) } else { since });
        if !is_past(&self.claimed_until) && self.claimed_since.load(Relaxed) < since {
            return None;
        }
        let end = micros(now + TURN_LASTS * time);
        let take = |until| (until <= micros(now)).then_some(end);
        let is_open = match self.taken_until.iter().filter(|it| !is_past(it)).count() {
            0 => {
                self.busy_until.store(micros(now), Relaxed);
                true
            }
            1 => self.busy_until.fetch_max(micros(now), Relaxed) <= micros(now + time / 2),
            _ => {
                // The second may have yet to begin.
                self.busy_until.store(micros(now + time), Relaxed);
                false
            }
        };
        let mut slots = self.taken_until.iter().filter(|_| is_open);
        let slot = slots.find(|it| it.try_update(Relaxed, Relaxed, take).is_ok());
        self.busy_until.fetch_add(slot.map_or(0, |_| micros(time)), Relaxed);
        self.claimed_since.store(since, Relaxed);
        self.claimed_until.store(slot.map_or(micros(now + CLAIM_LASTS), |_| 0), Relaxed);
        slot.map(|slot| Pass(Some((slot, end))))
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        if let Some((slot, end)) = self.0 {
            // If the turn has lapsed, the slot is somebody else's.
            let _ = slot.compare_exchange(end, 0, Relaxed, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_take_turns_only_beside_detours_which_go_first_but_starve_nobody() {
        let (gate, long) = (Turnstile::default(), 8 * SHORTEST_TURN);
        let at = |ms: u64| Time::from_millis(1000 + ms);
        let own = |now, since| gate.enter(at(now), at(since), long, false);
        let detour = |now, since| gate.enter(at(now), at(since), long, true);
        assert!([(); 3].map(|()| own(0, 0)).iter().all(Option::is_some));
        let first = detour(0, 0).unwrap();
        assert!(own(3, 3).is_none());
        let _never_ended = own(4, 3).unwrap();
        assert!(detour(8, 8).is_none());
        drop(first);
        assert!(detour(11, 8).is_none() && own(12, 5).is_none());
        let _third = detour(12, 8).unwrap();
        assert!(own(35, 5).is_none() && own(38, 5).is_none());
        assert!(detour(39, 39).is_none() && own(39, 5).is_some());
    }
}
