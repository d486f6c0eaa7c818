//! Whether a host's own links still set the pace once few of its queues have frames.
//!
//! The last bytes of a step may all go to one peer, which looks like waiting for that peer. But if a peer sets the pace, the
//! host's rate falls. So the links keep the blame for as long as bytes move about as fast as they did with most queues busy.

use std::time::Duration;

use super::{Cause, Obstacle};

/// A rate that was seen for less than this may only be that of a step's start.
const LEAST_SEEN: Duration = Duration::from_millis(100);
/// The share of that rate from which the links count as full.
const STILL_FULL: f64 = 2.0 / 3.0;

/// What one entry has moved while its links set the pace.
#[derive(Clone, Default)]
pub(super) struct Pace {
    bytes: u64,
    took: Duration,
    cause: Option<Cause>,
}

impl Pace {
    /// The obstacle of a sample in which `bytes` came and went in `took`.
    pub fn judge(&mut self, found: Obstacle, bytes: u64, took: Duration) -> Obstacle {
        if let Cause::Sending | Cause::Receiving = found.cause {
            *self = Pace {
                bytes: self.bytes + bytes,
                took: self.took + took,
                cause: Some(found.cause),
            };
        }
        let is_full = self.took >= LEAST_SEEN
            && self.bytes > 0
            && bytes as f64 > STILL_FULL * self.bytes as f64 * took.div_duration_f64(self.took);
        match self.cause.filter(|_| found.cause == Cause::Peer && is_full) {
            Some(cause) => Obstacle { cause, who: None, ..found },
            None => found,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_blamed_only_once_the_rate_falls_or_if_none_is_known() {
        let mut pace = Pace::default();
        let mut judge = |cause, bytes| {
            pace.judge(Obstacle { cause, who: None, group: None }, bytes, LEAST_SEEN / 2).cause
        };
        judge(Cause::Sending, 100);
        assert_eq!(judge(Cause::Peer, 100), Cause::Peer);
        judge(Cause::Sending, 100);
        assert_eq!([90, 50].map(|it| judge(Cause::Peer, it)), [Cause::Sending, Cause::Peer]);
        assert_eq!(judge(Cause::LocalRank, 100), Cause::LocalRank);
    }
}
