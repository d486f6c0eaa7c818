//! What share of a lane's packets are lost. TCP repairs that, so only the operator is told.
//!
//! Only a sender knows what it has had to send again. So each end measures its own direction, and reports it to the other.

use std::time::Duration;

use super::Transport;
use crate::{LaneId, Time};

/// A sample has at least this many bytes, which is over 200 of the largest packets.
const SAMPLE_BYTES: u64 = 2 << 20;
/// And it lasts at least this long, since asking the kernel takes a system call for each connection.
const SAMPLE_TIME: Duration = Duration::from_millis(500);

/// Shares are in thousandths.
#[derive(Default)]
pub(super) struct Loss {
    /// All the bytes that the lane had delivered, and had sent again, as the last sample ended.
    delivered: u64,
    resent: u64,
    /// The last two samples.
    shares: [Option<u8>; 2],
    /// What the far end last said of the other direction.
    pub inward: u8,
}

impl Loss {
    /// The lesser of the last two samples, since one alone may be an outage.
    pub fn outward(&self) -> Option<u8> {
        self.shares[0].min(self.shares[1])
    }

    /// That of the worse direction, once the lane has carried enough to tell.
    pub fn share(&self) -> Option<u8> {
        Some(self.outward()?.max(self.inward))
    }

    fn sample(&mut self, delivered: u64, resent: impl FnOnce() -> u64) {
        if delivered >= self.delivered + SAMPLE_BYTES {
            let resent = resent().max(self.resent);
            let share = (resent - self.resent) as f32 / (delivered - self.delivered) as f32;
            (self.delivered, self.resent) = (delivered, resent);
            self.shares = [Some((1e3 * share) as u8), self.shares[0]];
        }
    }
}

impl<V> Transport<V> {
    /// See [`crate::Node::count_losses`].
    pub fn count_losses(&mut self, now: Time, mut resent_bytes: impl FnMut(LaneId) -> u64) {
        if now >= self.losses_counted + SAMPLE_TIME {
            self.losses_counted = now;
            for lane in self.peers.values_mut().flat_map(|peer| &mut peer.lanes) {
                lane.loss.sample(lane.totals(now).delivered, || resent_bytes(lane.id));
            }
        }
    }
}
