//! The window of a lane with a long base RTT.
//!
//! A step lasts only a few such round trips. A window that followed each ack would shrink as a step ends, and need most of
//! the next step to grow again. So this one shrinks only when frames queue, and pacing spreads it over a round trip.

use std::time::Duration;

use super::Transport;
use crate::{Time, tuning};

/// A new window doubles in each round trip, until an RTT is this many times the base RTT.
const FIRST_QUEUE: f32 = 1.125;
/// Up to this many times the base RTT is no more than a NIC's usual queue, and doesn't slow a window's growth.
const NO_QUEUE: f32 = 1.05;
/// While frames queue, the window follows the measured one within this share of its acks.
const SHRINKING_SHARE: f32 = 1.0 / 3.0;
/// After a pause, TCP begins with a small window again, and frames wait in the socket. So in a burst's first so many
/// windows, a long RTT is no sign of a full path.
const WARM_UP_WINDOWS: f32 = 2.0;
/// After a burst in which this share of the frames found the path full, the next begins at so many times its mean rate.
const LATE_SHARE: f32 = 0.1;
const RESTART: f32 = 1.15;

#[derive(Default)]
pub(super) struct LongPath {
    bytes: f32,
    next_frame: Time,
    has_seen_a_queue: bool,
    /// What it has delivered in this burst, and how much of that found the path full.
    burst_bytes: u64,
    late_bytes: u64,
    /// See [`WARM_UP_WINDOWS`].
    warm_up_bytes: u64,
}

impl LongPath {
    /// The bandwidth-delay product, with headroom.
    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// When the next frame may leave.
    pub fn next_frame(&self) -> Time {
        self.next_frame
    }

    pub fn handle_send(&mut self, now: Time, bytes: u64, base_rtt: Duration) {
        let gap = base_rtt.mul_f32(bytes as f32 / (self.bytes + bytes as f32));
        self.next_frame = self.next_frame.max(now.saturating_sub(tuning::PACING_BURST)) + gap;
    }

    /// A frame of `bytes`, which made so many `in_flight`, has taken `rtts` times the base RTT.
    pub fn handle_ack(&mut self, bytes: u64, in_flight: u64, rtts: f32) {
        let is_full = rtts > tuning::RTT_HEADROOM && self.burst_bytes >= self.warm_up_bytes;
        self.has_seen_a_queue |= rtts > FIRST_QUEUE;
        self.late_bytes += if is_full { bytes } else { 0 };
        self.burst_bytes += bytes;
        let gain = match self.has_seen_a_queue {
            false => 2.0,
            true if rtts >= NO_QUEUE => tuning::RTT_HEADROOM / rtts,
            true => tuning::RTT_HEADROOM,
        };
        let measured = gain * in_flight as f32;
        let weight = if is_full { bytes as f32 / (SHRINKING_SHARE * self.bytes) } else { 0.0 };
        self.bytes = measured.max(self.bytes + weight.min(1.0) * (measured - self.bytes));
    }

    /// The lanes that finish last have a narrow link to themselves, and their windows grow. If they kept those, the next
    /// step's first round trip would overflow the link's queue. The lanes' mean rates add up to no more than it carries.
    fn end_burst(&mut self, round_trips: f32) {
        let delivered = std::mem::take(&mut self.burst_bytes);
        if std::mem::take(&mut self.late_bytes) as f32 > LATE_SHARE * delivered as f32 {
            self.bytes = RESTART * delivered as f32 / round_trips.max(1.0);
        }
        self.warm_up_bytes = (WARM_UP_WINDOWS * self.bytes) as u64;
    }
}

impl<V> Transport<V> {
    /// A frame is about to leave on a path with this base RTT.
    pub(super) fn extend_burst(&mut self, now: Time, base_rtt: Duration) {
        if base_rtt < tuning::FAR {
            return;
        }
        if now > self.burst.end + base_rtt {
            let took = self.burst.end - std::mem::replace(&mut self.burst.start, now);
            for peer in self.peers.values_mut() {
                let round_trips = took.div_duration_f32(peer.base_rtt.get());
                let paths = peer.lanes.iter_mut().filter_map(|lane| lane.window.long.as_mut());
                paths.for_each(|path| path.end_burst(round_trips));
            }
        }
        self.burst.end = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It holds 125 frames of 1,000 bytes.
    fn grown() -> LongPath {
        let mut path = LongPath::default();
        path.handle_ack(1000, 1000, 1.2);
        path.handle_ack(1000, 100_000, 1.0);
        path
    }

    #[test]
    fn a_window_outlasts_the_end_of_a_step() {
        let mut path = grown();
        (1..100).rev().for_each(|frames| path.handle_ack(1000, 1000 * frames, 1.0));
        path.end_burst(10.0);
        assert_eq!(path.bytes(), 125_000);
    }

    #[test]
    fn a_full_path_shrinks_it_at_once_and_the_next_step_begins_at_the_mean_rate() {
        let mut path = grown();
        (0..98).for_each(|_| path.handle_ack(1000, 125_000, 2.5));
        assert!((62_500..70_000).contains(&path.bytes()), "{}", path.bytes());
        path.end_burst(10.0);
        assert_eq!(path.bytes(), 11_500);
    }

    #[test]
    fn tcp_s_slow_start_is_not_taken_for_a_full_path() {
        let mut path = grown();
        path.end_burst(10.0);
        (0..200).for_each(|_| path.handle_ack(1000, 125_000, 4.0));
        assert_eq!(path.bytes(), 125_000);
    }

    #[test]
    fn a_window_takes_a_round_trip_to_leave() {
        let (mut path, now) = (grown(), Time::from_secs(1));
        (0..126).for_each(|_| path.handle_send(now, 1000, Duration::from_micros(40_500)));
        assert_eq!((path.next_frame() - now + tuning::PACING_BURST).as_millis(), 40);
    }
}
