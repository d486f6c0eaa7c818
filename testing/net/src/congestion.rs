//! The congestion window of one direction of a connection: CUBIC (RFC 9438), and Linux's return to slow start after a
//! pause. It has no HyStart and no pacing. Windows are in packets.

use std::collections::VecDeque;
use std::time::Duration;

use driftsum_protocol::Time;

use crate::fabric::Segment;

pub const INITIAL_WINDOW: f64 = 10.0;
/// The share of the window that is kept after a loss, and the packets gained in a round trip on a short path.
pub const DECREASE: f64 = 0.7;
pub const INCREASE: f64 = 3.0 * (1.0 - DECREASE) / (1.0 + DECREASE);
/// Packets for each cubed second.
const GROWTH: f64 = 0.4;
/// What the agent's sockets add to the round trip for their retransmission timeout.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(20);

pub struct Window {
    packet_bytes: u32,
    round_trip: Duration,
    /// What has been written, and not yet sent.
    waiting: VecDeque<Segment>,
    in_flight: f64,
    /// The most that has been in flight since nothing was. Slow start goes on to twice that.
    most_in_flight: f64,
    window: f64,
    threshold: f64,
    /// The window before the last loss, and the time since, without pauses.
    peak: f64,
    growing_for: Duration,
    /// When it last sent or was acknowledged, and when it last shrank for a loss.
    active: Time,
    shrank: Option<Time>,
}

impl Window {
    pub fn new(packet_bytes: u32, round_trip: Duration) -> Window {
        Window {
            packet_bytes,
            round_trip,
            waiting: VecDeque::new(),
            in_flight: 0.0,
            most_in_flight: 0.0,
            window: INITIAL_WINDOW,
            threshold: f64::INFINITY,
            peak: 0.0,
            growing_for: Duration::ZERO,
            active: Time::ZERO,
            shrank: None,
        }
    }

    pub fn push(&mut self, now: Time, segment: Segment) {
        if self.in_flight == 0.0 {
            let timeouts = (now - self.active).div_duration_f64(self.round_trip + TIMEOUT_MARGIN);
            if timeouts >= 1.0 {
                self.threshold = self.threshold.max(0.75 * self.window);
                self.window =
                    (self.window / timeouts.floor().exp2()).max(self.window.min(INITIAL_WINDOW));
            }
            (self.active, self.most_in_flight) = (now, 0.0);
        }
        self.waiting.push_back(segment);
    }

    /// The next segment that may be sent. One that half fits counts, since the kernel would send a part of it.
    pub fn poll(&mut self) -> Option<Segment> {
        let packets = self.packets(*self.waiting.front()?);
        let fits = self.in_flight == 0.0 || self.in_flight + packets / 2.0 <= self.window;
        self.in_flight += if fits { packets } else { 0.0 };
        self.most_in_flight = self.most_in_flight.max(self.in_flight);
        self.waiting.pop_front_if(|_| fits)
    }

    /// Whether something else is under way, whose ack will reveal this segment's loss.
    pub fn has_more_than(&self, segment: Segment) -> bool {
        self.in_flight > self.packets(segment)
    }

    pub fn handle_ack(&mut self, now: Time, segment: Segment) {
        let (packets, is_limit) = (self.packets(segment), !self.waiting.is_empty());
        let is_recovering = self.shrank.is_some_and(|at| now < at + self.round_trip);
        self.growing_for += now - std::mem::replace(&mut self.active, now);
        if self.window < self.threshold {
            self.window +=
                if is_limit || self.window < 2.0 * self.most_in_flight { packets } else { 0.0 };
        } else if is_limit && !is_recovering {
            let back_at_peak_s = (self.peak * (1.0 - DECREASE) / GROWTH).cbrt();
            let beyond_s = (self.growing_for + self.round_trip).as_secs_f64() - back_at_peak_s;
            let lack = self.peak + GROWTH * beyond_s.powi(3) - self.window;
            self.window += packets * (lack.max(INCREASE) / self.window).min(0.5);
        }
        self.in_flight -= packets;
    }

    /// The sender has noticed a loss. All those of one round trip count as one.
    pub fn handle_loss(&mut self, now: Time) {
        if self.shrank.is_none_or(|at| now >= at + self.round_trip) {
            self.threshold = (self.window * DECREASE).max(2.0);
            (self.peak, self.window) = (self.window, self.threshold);
            (self.growing_for, self.shrank) = (Duration::ZERO, Some(now));
        }
    }

    fn packets(&self, segment: Segment) -> f64 {
        segment.bytes.div_ceil(self.packet_bytes).into()
    }
}
