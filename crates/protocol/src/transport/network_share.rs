//! Telling a slow network from busy processors.
//!
//! A frame's round trip includes its waits for a thread at both ends. On a host with fast NICs or busy cores those waits
//! are most of it, and a thread that is held up for a few milliseconds would pass for a slow NIC or path. Duties would
//! then move, and the repeated bytes would make every host busier still.
//!
//! But TCP acknowledges a byte as soon as the far kernel has it. So the bytes that our sockets still hold are those
//! that are in the network, and by Little's law
//!
//! ```text
//! time in the network = round trip x bytes that TCP has not acknowledged / bytes that the peer has not
//! ```

use std::time::Duration;

use super::Transport;
use super::lane::Lane;
use crate::{LaneId, Time, tuning};

/// An EWMA of the share of a lane's bytes in flight that are in the network. It is 1 unless the driver shows otherwise.
#[derive(Clone, Copy)]
pub(super) struct NetworkShare(f32);

impl NetworkShare {
    pub const WHOLE: NetworkShare = NetworkShare(1.0);

    /// The factor by which the window's second term must grow, so that the NIC's queue still gets all of it.
    pub fn window_growth(self) -> f32 {
        (1.0 / self.0).min(tuning::MOST_WINDOW_GROWTH)
    }

    fn observe(&mut self, share: f32) {
        self.0 = self.0.midpoint(share.min(1.0));
    }
}

impl<V> Lane<V> {
    /// The part of [`Lane::delay`] that is spent in the network.
    pub(super) fn network_delay(&self, now: Time) -> Duration {
        self.delay(now).mul_f32(self.network_share.0)
    }

    /// The part that a slow path could explain. Such a path is slow both ways, so an ack waits behind the peer's frames
    /// for as long as the frame took, and our own socket shows only the first half.
    pub(super) fn path_delay(&self, now: Time) -> Duration {
        self.delay(now).min(2 * self.network_delay(now))
    }
}

impl<V> Transport<V> {
    /// See [`crate::Node::measure_lanes`].
    pub fn measure_lanes(&mut self, now: Time, mut backlog: impl FnMut(LaneId) -> Option<u64>) {
        if self.estimates.at != now {
            return;
        }
        for agent in &self.at_work {
            for lane in self.peers.get_mut(agent).into_iter().flat_map(|peer| &mut peer.lanes) {
                // A system call would add much to the cost of a small frame, so it is made only for a lane that is late.
                let is_wanted = self.nics[lane.rail].frame_bytes as f32 >= tuning::WORKER_BYTES
                    || lane.delay(now) > lane.far_nic.usual.mul_f32(tuning::LATE);
                // This turn's frames have not reached a socket yet.
                let earlier =
                    lane.in_flight.iter().take_while(|entry| is_wanted && entry.sent != now);
                let in_flight: u64 = earlier.map(|entry| entry.msg.bytes).sum();
                let in_network = (in_flight > 0).then(|| backlog(lane.id)).flatten();
                lane.network_share
                    .observe(in_network.map_or(1.0, |it| it as f32 / in_flight as f32));
            }
        }
    }
}
