//! How fast the kernel delivers a lane's bytes, while it has any to deliver. Only the operator is told.
//!
//! A frame's round trip includes the waits for a processor at both ends. The kernel's clock stops as soon as the far
//! kernel has acknowledged everything, so it leaves out the wait at this end, and much of that at the other.

use std::time::Duration;

use super::Transport;
use crate::{LaneId, Time};

/// Asking the kernel takes a system call for each connection. Its clock also ticks only every 1 to 10 ms.
const SAMPLE_TIME: Duration = Duration::from_millis(150);
/// The share of the bytes and of the time that is remembered from one sample to the next.
const MEMORY: f32 = 0.75;

/// What a lane has lately delivered, and for how long its kernel was busy. All of a host's lanes cover the same time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Busy {
    pub bytes: f32,
    pub seconds: f32,
}

#[derive(Default)]
pub(super) struct BusyMeter {
    /// All the bytes that the lane had delivered as of the last sample, and all the time that it had been busy.
    totals: (u64, Duration),
    /// Nothing if the kernel can't tell.
    lately: Option<Busy>,
}

impl BusyMeter {
    pub fn lately(&self) -> Option<Busy> {
        self.lately
    }

    fn sample(&mut self, delivered: u64, busy_time: impl FnOnce() -> Option<Duration>) {
        let fade = |it: Busy| Busy { bytes: MEMORY * it.bytes, seconds: MEMORY * it.seconds };
        self.lately = self.lately.map(fade);
        if delivered > self.totals.0 {
            let (earlier, (was_delivered, was_busy)) =
                (self.lately.unwrap_or_default(), self.totals);
            let busy = busy_time();
            self.totals = (delivered, busy.unwrap_or(was_busy));
            self.lately = busy.map(|busy| Busy {
                bytes: earlier.bytes + (delivered - was_delivered) as f32,
                seconds: earlier.seconds + busy.saturating_sub(was_busy).as_secs_f32(),
            });
        }
    }
}

impl<V> Transport<V> {
    /// See [`crate::Node::count_busy_time`].
    pub fn count_busy_time(
        &mut self,
        now: Time,
        mut busy_time: impl FnMut(LaneId) -> Option<Duration>,
    ) {
        if now >= self.busy_time_counted + SAMPLE_TIME {
            self.busy_time_counted = now;
            for lane in self.peers.values_mut().flat_map(|peer| &mut peer.lanes) {
                lane.busy.sample(lane.totals(now).delivered, || busy_time(lane.id));
            }
        }
    }
}
