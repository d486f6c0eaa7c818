//! How quickly a keeper's sums go, which is the yardstick for a follower's link.

use std::collections::VecDeque;
use std::time::Duration;

/// The quickest of so many iterations counts. The one in which a host was left out for being slow has waited for that very host.
const SAMPLES: usize = 3;

/// The time that one rank's last iterations spent in calls, and the bytes of those calls.
#[derive(Default)]
pub(super) struct Pace {
    past: VecDeque<(Duration, u64)>,
    /// The rank's total time in calls when it last asked to enter, and the bytes that it has handed over since.
    open: (Duration, u64),
}

impl Pace {
    pub fn handle_call(&mut self, bytes: u64) {
        self.open.1 = self.open.1.saturating_add(bytes);
    }

    /// The rank asks to enter. It has spent so long `in_calls` in all.
    pub fn handle_enter(&mut self, in_calls: Duration) {
        self.past.push_back(self.last(in_calls));
        self.past.drain(..self.past.len().saturating_sub(SAMPLES - 1));
        self.open = (in_calls, 0);
    }

    /// How long an iteration's sums take, or would take if they were as large as an item of so many `bytes`.
    pub fn time_for(&self, bytes: u64, in_calls: Duration) -> Duration {
        let samples = self.past.iter().copied().chain([self.last(in_calls)]);
        let scaled = samples.filter(|&(_, summed)| summed > 0).map(|(took, summed)| {
            let seconds = took.as_secs_f64() * (bytes as f64 / summed as f64).max(1.0);
            Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
        });
        scaled.min().unwrap_or_default()
    }

    fn last(&self, in_calls: Duration) -> (Duration, u64) {
        (in_calls.saturating_sub(self.open.0), self.open.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds for an item of so many bytes, after iterations that summed 100 bytes in these times.
    fn seconds_for(bytes: u64, iterations: &[u64]) -> u64 {
        let (mut pace, mut in_calls) = (Pace::default(), Duration::ZERO);
        for &seconds in iterations {
            pace.handle_enter(in_calls);
            pace.handle_call(100);
            in_calls += Duration::from_secs(seconds);
        }
        pace.time_for(bytes, in_calls).as_secs()
    }

    #[test]
    fn an_iteration_that_waited_for_a_slow_host_is_no_yardstick() {
        assert_eq!(seconds_for(100, &[1, 2, 12, 17]), 2);
    }

    #[test]
    fn a_record_that_is_larger_than_the_sums_may_take_as_much_longer() {
        assert_eq!([10, 100, 300].map(|bytes| seconds_for(bytes, &[2])), [2, 2, 6]);
    }
}
