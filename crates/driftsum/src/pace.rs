//! Paces the copy of a blocking call's input into shared memory.
//!
//! The network needs the input no faster than it can carry it. If every rank copied its whole input at once, the copies
//! would take the processors just when the agent needs them, and before the host's last rank has even called.

use std::time::{Duration, Instant};

/// The first `input size / this` bytes are copied at once. If that is below a minimum, the input is not paced at all.
const HEAD_START_SHARE: usize = 16;
const LEAST_HEAD_START_BYTES: usize = 256 << 10;
/// Nor is it if all of a host's ranks have less than this to copy. That takes them a few milliseconds, and waiting for a
/// rate that was measured on such short calls would take longer. See journal/design/pacing-the-copy.md.
const LEAST_HOST_BYTES: usize = 32 << 20;
/// The rest is copied at this multiple of the host's estimated send rate.
const LEAD_OVER_NICS: f64 = 1.5;
/// In case that estimate is too low, the copy also keeps `bytes copied >= this * result bytes received`.
const LEAD_OVER_RESULT: usize = 3;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    began: Instant,
    bytes_per_second: f64,
    /// The head start, and how much is copied at a time.
    pub chunk_bytes: usize,
}

impl Pace {
    /// A schedule that copies `bytes` within the time `within`. `host_rate` is in bytes a second, or 0 if unknown.
    pub fn new(began: Instant, bytes: usize, host_rate: f32, within: Duration) -> Option<Pace> {
        let chunk_bytes = bytes / HEAD_START_SHARE;
        let least = bytes as f64 / within.as_secs_f64();
        let bytes_per_second = (LEAD_OVER_NICS * f64::from(host_rate)).max(least);
        let is_worthwhile = host_rate > 0.0 && chunk_bytes >= LEAST_HEAD_START_BYTES;
        is_worthwhile.then_some(Pace { began, bytes_per_second, chunk_bytes })
    }

    /// Whether a host has enough to copy for a schedule to pay, if each of its ranks has an input of `bytes`.
    pub fn is_needed(bytes: usize, local_ranks: usize) -> bool {
        bytes.saturating_mul(local_ranks) >= LEAST_HOST_BYTES
    }

    /// When the next chunk must be copied, if `filled` bytes have been, and `heard` bytes of the result have come.
    pub fn due(&self, filled: usize, heard: usize) -> Instant {
        let ahead = filled.saturating_sub(self.chunk_bytes);
        let ahead = if ahead > heard.saturating_mul(LEAD_OVER_RESULT) { ahead } else { 0 };
        self.began + Duration::from_secs_f64(ahead as f64 / self.bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1_000_000;

    fn due_ms(host_rate: f32, filled: usize, heard: usize) -> Option<u128> {
        let began = Instant::now();
        let pace = Pace::new(began, 160 * MB, host_rate, Duration::from_secs(2))?;
        Some((pace.due(filled, heard) - began).as_millis())
    }

    #[test]
    fn the_copy_keeps_ahead_of_the_nics() {
        assert_eq!(due_ms(1e8, 10 * MB, 0), Some(0));
        assert_eq!(due_ms(1e8, 85 * MB, 0), Some(500));
        assert_eq!(due_ms(0.0, 85 * MB, 0), None);
    }

    #[test]
    fn an_estimate_that_is_too_low_holds_nothing_up_for_long() {
        assert_eq!(due_ms(1.0, 90 * MB, 0), Some(1000));
        assert_eq!(due_ms(1.0, 90 * MB, 30 * MB), Some(0));
    }
}
