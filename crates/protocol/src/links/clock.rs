//! Telling in which direction a round trip is queued, with no agreement between clocks.
//!
//! Every packet carries its sender's time. Arrival less that is the transit plus an unknown offset, and the least of
//! those is a transit with empty queues. Whatever a packet took beyond it, it spent in a queue on its way here.

use std::time::Duration;

use crate::Time;

/// Two clocks are taken to drift apart by at most one part in this many.
const DRIFT: u32 = 5_000;

/// What a peer's packets take when no queue is in their way.
pub(super) struct Baseline {
    /// The least transit plus offset, in wrapping microseconds, and when that was last corrected.
    transit: Option<(u32, Time)>,
    rtt: Option<Duration>,
}

/// A moment as packets carry it.
pub(super) fn stamp(now: Time) -> u32 {
    now.as_micros() as u32
}

impl Baseline {
    pub fn new() -> Baseline {
        Baseline { transit: None, rtt: None }
    }

    /// The round trip with empty queues. It is the peer's and not a lane's, since some lanes are only used under load.
    pub fn rtt(&self) -> Duration {
        self.rtt.unwrap_or_default()
    }

    /// How long a packet that was stamped `sent` spent in queues.
    pub fn inward(&mut self, now: Time, sent: u32) -> Duration {
        let transit = stamp(now).wrapping_sub(sent);
        let (least, since) = *self.transit.get_or_insert((transit, now));
        let least = least.wrapping_add(stamp((now - since) / DRIFT));
        let queued = transit.wrapping_sub(least).cast_signed();
        if queued <= 0 {
            self.transit = Some((transit, now));
        }
        Duration::from_micros(queued.max(0) as u64)
    }

    /// How long a letter spent in queues on its way there, given how long its acknowledgement did.
    /// A `quiet` one was small, and left while this host was sending nothing else.
    pub fn outward(&mut self, rtt: Duration, inward: Duration, quiet: bool) -> Duration {
        let bare = self.rtt.get_or_insert(rtt);
        if rtt < *bare {
            *bare = rtt;
        } else if quiet {
            // Paths do get longer, but one late answer must not open the window wide.
            let excess = rtt - *bare;
            *bare += excess.min(*bare) / 4;
            if let Some((least, _)) = &mut self.transit {
                *least = least.wrapping_add(stamp(inward.min(*bare) / 4));
            }
        }
        rtt.saturating_sub(*bare + inward)
    }
}
