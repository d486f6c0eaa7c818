//! One connection: what is in flight on it, how long that takes, and how much more it should carry.

use std::collections::VecDeque;
use std::time::Duration;

use super::Parcel;
use super::gauge::Hearsay;
use crate::wire::Stamp;
use crate::{LaneId, Rail, Step, Time};

/// Queueing that a lane always allows itself, to ride out the scheduling of both ends' processes.
pub(super) const JITTER: Duration = Duration::from_millis(1);

pub(super) struct Flight<V> {
    pub parcel: Parcel<V>,
    pub sent: Time,
    /// The lane's window when this was sent, as far as it was being used.
    window_bytes: u64,
    /// This host had no other frame in flight, so the round trip may show the bare path.
    pub quiet: bool,
}

pub(super) struct Lane<V> {
    pub id: LaneId,
    pub rail: Rail,
    pub flights: VecDeque<Flight<V>>,
    flight_bytes: u64,
    /// The smoothed round trip of frames, queues included.
    rtt: Duration,
    /// How long frames wait in queues on the way there, and packets on the way here.
    pub queueing: [Duration; 2],
    /// How many bytes in flight are not waiting in a queue on their way there.
    path_bytes: u64,
    /// When a frame was last sent or acknowledged.
    pub used: Time,
    pub hearsay: Hearsay,
    /// Letters that have arrived since the last packet went out, and the step of the last frame among them.
    pub owed: u32,
    pub owed_step: Option<(Stamp, Step)>,
}

impl<V> Lane<V> {
    pub fn new(now: Time, id: LaneId, rail: Rail) -> Self {
        Lane {
            id,
            rail,
            flights: VecDeque::new(),
            flight_bytes: 0,
            rtt: Duration::ZERO,
            queueing: [Duration::ZERO; 2],
            path_bytes: 0,
            used: now,
            hearsay: Hearsay::default(),
            owed: 0,
            owed_step: None,
        }
    }

    /// How long a letter sent now is likely to take. It starts to grow as soon as the lane stalls.
    pub fn delay(&self, now: Time) -> Duration {
        self.rtt.max(self.oldest_age(now))
    }

    /// How long the oldest letter in flight has been so.
    pub fn oldest_age(&self, now: Time) -> Duration {
        self.flights.front().map(|flight| now.saturating_sub(flight.sent)).unwrap_or_default()
    }

    pub fn has_frames(&self) -> bool {
        self.flight_bytes > 0
    }

    /// Whether the delay says anything about frames.
    pub fn is_measured(&self) -> bool {
        self.has_frames() || !self.rtt.is_zero()
    }

    /// Whether another frame fits, if the lane is to fill its path and keep `queue_bytes` waiting.
    pub fn has_room(&self, frame_bytes: u64, queue_bytes: u64, behind: bool) -> bool {
        let stretch = (self.queueing[0] + self.queueing[1])
            .div_duration_f32(self.queueing[1] + JITTER / 4)
            .clamp(1.0, knob!("stretch", 3));
        let queue_bytes = if behind { (queue_bytes as f32 * stretch) as u64 } else { queue_bytes };
        self.flight_bytes == 0
            || self.flight_bytes + frame_bytes / 2 <= self.path_bytes + queue_bytes
    }

    pub fn launch(&mut self, now: Time, parcel: Parcel<V>, quiet: bool) {
        self.flight_bytes += parcel.bytes;
        if parcel.bytes > 0 {
            self.used = now;
        }
        let window_bytes =
            (self.path_bytes + parcel.allowance_bytes).min(self.flight_bytes + parcel.bytes);
        self.flights.push_back(Flight { parcel, sent: now, window_bytes, quiet });
    }

    /// The oldest letter in flight has been acknowledged.
    pub fn land(&mut self) -> Option<Flight<V>> {
        let flight = self.flights.pop_front()?;
        self.flight_bytes -= flight.parcel.bytes;
        Some(flight)
    }

    /// Learns from a frame that has landed, which spent `queued` of its round trip in queues on its way there.
    pub fn measure(&mut self, now: Time, flight: &Flight<V>, queued: Duration, bare_rtt: Duration) {
        let rtt = now.saturating_sub(flight.sent);
        self.used = now;
        self.rtt = if rtt < self.rtt / 4 { rtt } else { (self.rtt + rtt) / 2 };
        self.queueing[1] = (self.queueing[1] + queued) / 2;
        // Little's law. A queue on the way back counts as path: it is other frames' doing, and giving way to it
        // would let a host's busier direction starve the other. A little more lets the window grow until it queues.
        let queued = if knob!("owd", 0) == 1.0 { queued } else { rtt.saturating_sub(bare_rtt) }; // KNOB
        let on_path = (rtt - queued
            + bare_rtt.mul_f32(knob!("grow", 0.25))
            + JITTER.mul_f32(knob!("jit", 1)))
        .div_duration_f32(rtt)
        .min(2.0);
        self.path_bytes = (flight.window_bytes as f32 * on_path) as u64;
    }
}
