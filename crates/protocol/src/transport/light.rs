//! *Light* frames: the few small frames of a call that waits only for round trips.
//!
//! A usual frame waits for room in a window, and is acknowledged at once, so that it measures its lane. In a run of small
//! calls, that doubles the packets. A light frame goes like a message without a payload: at once, and with an ack that may
//! ride on the next packet back. It measures nothing, so it is allowed only while usual frames show that the way is clear.

use std::time::Duration;

use super::peer::Path;
use super::{QueuedMessage, Transport};
use crate::{Host, Time, tuning};

const MOST_BYTES: u64 = 64 << 10;
/// With this many messages on their way to a peer, a window must limit the next.
const MOST_IN_FLIGHT: usize = 8;
/// How long a usual frame's measurement holds.
const MEASURE_EVERY: Duration = Duration::from_millis(20);

impl<V: Clone> Transport<V> {
    /// Whether a frame with so many bytes may go to this host as a light one.
    pub fn takes_light_frame(&self, now: Time, host: Host, bytes: u64) -> bool {
        let peer = || self.peers.get(&self.agent_at(host)?.id);
        bytes <= MOST_BYTES
            && peer().is_some_and(|peer| {
                let mut recent = peer.lanes.iter().filter(|it| now < it.used + MEASURE_EVERY);
                peer.path == Path::Good
                    && peer.coding.coder.is_none()
                    && peer.control.len() + peer.in_flight().count() < MOST_IN_FLIGHT
                    && peer.lanes.iter().all(|lane| !lane.has_frames())
                    && recent.any(|lane| lane.is_measured() && lane.rtt < tuning::FRAME_TIME)
            })
    }

    /// The round trip to a host with empty queues, once that is known.
    pub fn base_rtt(&self, host: Host) -> Option<Duration> {
        let peer = self.peers.get(&self.agent_at(host)?.id)?;
        Some(peer.base_rtt.get()).filter(|rtt| !rtt.is_zero())
    }
}

impl<V> QueuedMessage<V> {
    /// The same frame, as a light one.
    pub fn light(self) -> Self {
        QueuedMessage { bytes: 0, ..self }
    }
}
