//! What a lane needs from the transport that carries its bulk.
//!
//! Every lane has one TCP connection on the loop's thread, which opens it, closes it, and carries all of it while it is
//! slow. A fast lane sends its large frames through a [`Transport`] instead: TCP stripes, or an RDMA queue pair. That may
//! deliver them in any order, and on any thread.

use std::sync::Mutex;

use driftsum_protocol::wire::Packet;

use super::Event;
use crate::lock;
use crate::memory::Value;
use crate::workers::Pool;

/// A packet and its payload.
pub type Frame = (Packet, Option<Value>);

pub fn payload_bytes((_, payload): &Frame) -> usize {
    payload.as_ref().map_or(0, Value::size)
}

/// Carries one lane's large frames in one direction.
pub trait Transport: Send + Sync {
    /// Delivers each frame to the peer's [`Arrivals`] exactly once, intact or marked as garbled, or else fails the lane.
    ///
    /// Several threads may call this at once. It never waits for the peer. Once it returns, a rank may change its input
    /// without wrong bytes being accepted.
    fn send(&self, frames: Vec<Frame>);
}

/// Where other threads leave frames for the loop.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<Vec<Event>>);

impl Arrivals {
    /// Adds frames, and wakes the event loop if there were none waiting.
    pub fn deliver(&self, pool: &Pool, frames: impl IntoIterator<Item = Event>) {
        let mut arrived = lock(&self.0);
        let was_empty = arrived.is_empty();
        arrived.extend(frames);
        let is_news = was_empty && !arrived.is_empty();
        drop(arrived);
        if is_news {
            pool.wake_loop();
        }
    }

    /// Moves everything that has arrived to `events`.
    pub fn collect(&self, events: &mut Vec<Event>) {
        events.append(&mut lock(&self.0));
    }
}
