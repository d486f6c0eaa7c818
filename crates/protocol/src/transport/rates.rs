//! How fast healthy NICs are, and a coarse form of that on which hosts can agree.

use std::time::Duration;

use crate::tuning;
use crate::wire::RateClass;

/// How many rate classes there are for each doubling of the rate.
const CLASSES_PER_OCTAVE: f32 = 2.0;

/// What a healthy NIC and a healthy host can move, in bytes a second, or 0 if that isn't known yet.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rates {
    pub nic: f32,
    pub host: f32,
    /// The least frame, in bytes, that the deciding thread can afford at that rate, or 0 if that isn't known yet.
    pub least_frame: f32,
    /// The host usually has many calls open at a time.
    pub has_many_calls: bool,
}

impl Rates {
    pub fn rails(self) -> u64 {
        ((self.host / self.nic).round() as u64).max(1)
    }

    /// The most bytes that may wait at a NIC.
    pub fn queue_bytes(self, base_rtt: Duration) -> u64 {
        let seconds =
            tuning::QUEUE_TIME.as_secs_f32() + tuning::QUEUE_RTTS * base_rtt.as_secs_f32();
        ((seconds * self.nic) as u64).max(tuning::QUEUE_BYTES)
    }

    /// The time that a frame takes on the wire. A shorter delay is no sign of a queue or a fault.
    pub fn noise(self) -> Duration {
        let largest = Duration::try_from_secs_f32(tuning::MAX_FRAME_BYTES as f32 / self.nic);
        largest.unwrap_or(Duration::MAX).min(tuning::FRAME_TIME)
    }
}

impl RateClass {
    /// Follows measured rates with a hysteresis of one class, so that noise changes nothing.
    pub fn follow(&mut self, rates: Rates) {
        for (class, rate) in
            self.logarithms.iter_mut().zip([rates.nic, rates.host, rates.least_frame])
        {
            let exact = rate.max(1.0).log2() * CLASSES_PER_OCTAVE;
            if (exact - f32::from(*class)).abs() >= 1.0 {
                *class = exact.round() as u8;
            }
        }
    }

    /// The lower rates and the larger frame of two, of those that are known.
    pub fn worse(self, other: RateClass) -> RateClass {
        let known = |a: u8, b: u8| if a == 0 || b == 0 { a.max(b) } else { a.min(b) };
        let ([nic, host, frame], theirs) = (self.logarithms, other.logarithms);
        RateClass {
            logarithms: [known(nic, theirs[0]), known(host, theirs[1]), frame.max(theirs[2])],
            has_many_calls: self.has_many_calls && other.has_many_calls,
        }
    }

    pub fn rates(self) -> Rates {
        let rate = |class| (f32::from(class) / CLASSES_PER_OCTAVE).exp2().min(1e15).floor();
        let [nic, host, least_frame] =
            self.logarithms.map(|class| if class == 0 { 0.0 } else { rate(class) });
        Rates { nic, host, least_frame, has_many_calls: self.has_many_calls }
    }
}
