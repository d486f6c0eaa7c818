//! The congestion controller: how many bytes a lane may have in flight. crates/protocol/CONGESTION.md has the model.
//!
//! ```text
//! window = RTT_HEADROOM x rate x base RTT  +  share x budget x speed
//! ```
//!
//! As in TCP Vegas and FAST, the first term fills the path, and the second is the number of bytes that the lane keeps in
//! the bottleneck's queue. So lanes split a bottleneck in proportion to their second terms. The shares at a NIC add up to
//! about 1, so its queue holds one budget, however many peers use it.
//!
//! A [long path](super::long_path) keeps its first term through a pause, and is paced.

use std::time::Duration;

use super::Rates;
use super::long_path::LongPath;
use super::transmit::Queue;
use crate::{Time, tuning};

/// 256 / the golden ratio. Adding it repeatedly gives a low-discrepancy sequence of bytes.
const GOLDEN_STEP: u8 = 159;

/// The RTT to a peer with empty queues: a windowed minimum of its samples.
pub(super) struct BaseRtt {
    /// In this period, and in the one before.
    least: [Duration; 2],
    since: Time,
    /// The least round trip of a message since [`BaseRtt::take_fresh`].
    fresh: Option<Duration>,
}

impl BaseRtt {
    pub fn new(now: Time) -> BaseRtt {
        BaseRtt { least: [Duration::MAX; 2], since: now, fresh: None }
    }

    /// Zero until there is a sample.
    pub fn get(&self) -> Duration {
        Some(self.least[0].min(self.least[1]))
            .filter(|&rtt| rtt < Duration::MAX)
            .unwrap_or_default()
    }

    pub fn take_fresh(&mut self) -> Option<Duration> {
        self.fresh.take()
    }

    /// A message has just made this round trip.
    pub fn handle_ack(&mut self, now: Time, rtt: Duration) {
        self.fresh = Some(self.fresh.map_or(rtt, |it| it.min(rtt)));
        self.observe(now, rtt);
    }

    /// Takes in a sample, which may be an old one of the kernel's.
    pub fn observe(&mut self, now: Time, rtt: Duration) {
        if now > self.since + tuning::BASE_RTT_WINDOW {
            (self.least, self.since) = ([rtt, self.least[0]], now);
        }
        self.least[0] = self.least[0].min(rtt);
    }
}

/// The bytes that all lanes together may keep waiting at a healthy NIC.
pub(super) fn budget(queue: Queue, rails: usize, rates: Rates, base_rtt: Duration) -> f32 {
    let of_remaining = tuning::QUEUED_SHARE * queue.remaining_bytes as f32 / rails as f32;
    // A long path has jitter, however little is left to send. The bound keeps a very long one from overflowing its queue.
    let jitter = tuning::QUEUE_RTTS * base_rtt.as_secs_f32() * rates.nic;
    let covers_jitter = jitter.min(rates.queue_bytes(Duration::ZERO) as f32);
    of_remaining
        .max(least_budget(queue, rails))
        .max(covers_jitter)
        .min(rates.queue_bytes(base_rtt) as f32)
}

/// What keeps a NIC and its share of the workers busy.
fn least_budget(queue: Queue, rails: usize) -> f32 {
    let frame_bytes = queue.frame_bytes as f32;
    let workers_a_nic = frame_bytes / tuning::WORKER_BYTES / rails as f32;
    tuning::FEW_FRAMES * workers_a_nic.max(1.0) * frame_bytes
}

/// The part of the [`budget`] that may wait in this host's own NIC: no more than covers a late wake-up.
pub(super) fn nic_budget(queue: Queue, rails: usize, rates: Rates, base_rtt: Duration) -> f32 {
    let time = tuning::OWN_QUEUE_TIME + base_rtt.mul_f32(tuning::OWN_QUEUE_RTTS);
    // A long path's jitter is covered all the same.
    let most = tuning::OWN_QUEUE_BUDGETS * least_budget(queue, rails)
        + base_rtt.saturating_sub(tuning::FRAME_TIME).as_secs_f32() * rates.nic;
    let keeps_busy = (tuning::FEW_FRAMES - 0.5) * queue.frame_bytes as f32;
    budget(queue, rails, rates, base_rtt)
        .min(time.as_secs_f32() * rates.nic)
        .min(most)
        .max(keeps_busy)
}

/// The bandwidth-delay product with headroom, if a frame that made so many bytes in flight took `rtt`.
pub(super) fn path_bytes(bytes_in_flight: u64, rtt: Duration, base_rtt: Duration) -> u64 {
    // By Little's law, the rate is bytes_in_flight / rtt.
    let on_path = base_rtt.div_duration_f32(rtt).min(1.0);
    (tuning::RTT_HEADROOM * on_path * bytes_in_flight as f32) as u64
}

/// One lane's window.
pub(super) struct Window {
    /// The bandwidth-delay product, with headroom: the first term of the formula above.
    path_bytes: u64,
    /// How much of a frame, in 256ths, must fit the window. It is dithered, so that a window of 1.4 frames holds that
    /// on average. With fixed rounding, equal lanes get stuck at one frame or at two.
    rounding: u8,
    pub long: Option<LongPath>,
}

impl Window {
    /// Lanes should differ in `seed`.
    pub fn new(seed: u8) -> Window {
        Window { path_bytes: 0, rounding: seed, long: None }
    }

    /// Whether another frame fits, where `queue_bytes` is the formula's second term. One frame always does.
    pub fn has_room(&self, bytes_in_flight: u64, frame_bytes: u64, queue_bytes: u64) -> bool {
        let needed = bytes_in_flight + frame_bytes * u64::from(self.rounding) / 256;
        let path_bytes = self.long.as_ref().map_or(self.path_bytes, LongPath::bytes);
        bytes_in_flight == 0 || needed <= path_bytes + queue_bytes
    }

    /// When the next frame may leave, unless that is now.
    pub fn paced_until(&self, now: Time) -> Option<Time> {
        self.long.as_ref().map(LongPath::next_frame).filter(|&at| now < at)
    }

    pub fn handle_send(&mut self, now: Time, bytes: u64, base_rtt: Duration, after_idle: bool) {
        self.long = (base_rtt >= tuning::FAR).then(|| self.long.take().unwrap_or_default());
        if let Some(long) = &mut self.long {
            long.handle_send(now, bytes, base_rtt);
        } else if after_idle {
            // A whole window at once, from every lane, would overflow the NIC's queue.
            self.path_bytes /= 2;
        }
        self.rounding = self.rounding.wrapping_add(GOLDEN_STEP);
    }

    /// A frame of `bytes` was acknowledged `rtt` after it had brought the bytes in flight to `bytes_in_flight`.
    pub fn handle_ack(
        &mut self,
        bytes: u64,
        bytes_in_flight: u64,
        rtt: Duration,
        base_rtt: Duration,
    ) {
        match &mut self.long {
            Some(long) => long.handle_ack(bytes, bytes_in_flight, rtt.div_duration_f32(base_rtt)),
            None => self.path_bytes = path_bytes(bytes_in_flight, rtt, base_rtt),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: u64 = 1000;

    /// The bytes in flight on lanes that share a path of 1 MB, after many round trips.
    fn settle<const N: usize>(queue_bytes: [u64; N]) -> [u64; N] {
        let (base_rtt, path_bytes) = (Duration::from_millis(1), 1e6);
        let (mut windows, mut in_flight) = ([0; N].map(Window::new), [0; N]);
        for _ in 0..200 {
            for (lane, entry) in in_flight.iter_mut().enumerate() {
                *entry = 0;
                while windows[lane].has_room(*entry, FRAME_BYTES, queue_bytes[lane]) {
                    windows[lane].handle_send(Time::ZERO, FRAME_BYTES, base_rtt, false);
                    *entry += FRAME_BYTES;
                }
            }
            let rtt =
                base_rtt.mul_f32((in_flight.iter().sum::<u64>() as f32 / path_bytes).max(1.0));
            for (window, entry) in windows.iter_mut().zip(in_flight) {
                window.handle_ack(FRAME_BYTES, entry, rtt, base_rtt);
            }
        }
        in_flight
    }

    #[test]
    fn a_lane_fills_its_path_and_queues_its_budget() {
        let expected = tuning::RTT_HEADROOM * 1e6 + 100e3;
        assert!((settle([100_000])[0] as f32 - expected).abs() < 2e3);
    }

    #[test]
    fn lanes_split_a_bottleneck_by_their_shares() {
        let [small, large] = settle([50_000, 150_000]);
        assert!((large as f32 / small as f32 - 3.0).abs() < 0.1, "{small} and {large}");
    }
}
