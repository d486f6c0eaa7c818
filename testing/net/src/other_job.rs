//! Another job's TCP flows, from outside the cluster into a host's NIC. Each follows CUBIC as it behaves on short paths:
//! slow start, then additive increase and multiplicative decrease.

use driftsum_protocol::Host;

use crate::congestion::{DECREASE, INCREASE, INITIAL_WINDOW};
use crate::fabric::Segment;
use crate::tcp::{PACKET_HEADER_BYTES, PACKET_PAYLOAD_BYTES};

/// Where the segments of these flows come from.
pub const OUTSIDE: Host = Host::MAX;

const PACKET_BYTES: f64 = (PACKET_PAYLOAD_BYTES + PACKET_HEADER_BYTES) as f64;
/// Linux lets a socket's send buffer grow to 4 MiB (`tcp_wmem`), so one flow can't fill a larger queue.
const MOST_IN_FLIGHT: f64 = (4 << 20) as f64 / PACKET_BYTES;

/// Windows are in packets.
pub struct Flow {
    /// The impairment that it belongs to, while that lasts.
    pub impairment: Option<usize>,
    /// The segment that it sends next. `end` is the flow's index, and `message` counts segments.
    pub next: Segment,
    window: f64,
    threshold: f64,
    in_flight: f64,
    /// Losses of segments before this one have already shrunk the window.
    recovered: u32,
}

impl Flow {
    pub fn new(impairment: usize, index: usize, to: Host, rail: u8) -> Flow {
        let next =
            Segment { from: OUTSIDE, to, rail, losses: 0, bytes: 0, end: index as u32, message: 0 };
        let (window, threshold) = (INITIAL_WINDOW, f64::INFINITY);
        Flow { impairment: Some(impairment), next, window, threshold, in_flight: 0.0, recovered: 0 }
    }

    /// The sender has learnt what became of a segment.
    pub fn handle_outcome(&mut self, segment: Segment, arrived: bool) {
        let packets = f64::from(segment.bytes) / PACKET_BYTES;
        self.in_flight -= packets;
        if arrived {
            self.window +=
                packets * if self.window < self.threshold { 1.0 } else { INCREASE / self.window };
        } else if segment.message >= self.recovered {
            self.threshold = (self.window * DECREASE).max(2.0);
            (self.window, self.recovered) = (self.threshold, self.next.message);
        }
    }

    pub fn poll_segment(&mut self) -> Option<Segment> {
        let packets = (self.window / 8.0).floor().clamp(1.0, 7.0);
        self.impairment.filter(|_| self.in_flight + packets <= self.window.min(MOST_IN_FLIGHT))?;
        self.in_flight += packets;
        let segment = Segment { bytes: (packets * PACKET_BYTES) as u32, ..self.next };
        self.next.message += 1;
        Some(segment)
    }
}
