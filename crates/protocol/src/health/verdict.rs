//! Hysteresis: turning noisy samples into a verdict that rarely changes.

use std::collections::VecDeque;

use crate::Time;
use crate::wire::status::SlowInterval;

/// Samples are counted, not weighed by time, so that one long wait for a processor is only one sample.
const WINDOW_SAMPLES: u32 = 16;
/// So that six sixths make a whole.
const ROUNDING: f32 = 1e-4;
/// How many slow intervals that have ended are remembered, for a host's NICs and for its paths.
const PAST_INTERVALS: usize = 16;

impl SlowInterval {
    pub(super) fn at(now: Time, began: Time, ended: Option<Time>) -> SlowInterval {
        let age = |then| now.saturating_sub(then).as_secs_f64();
        SlowInterval { began_s_ago: age(began), ended_s_ago: ended.map(age) }
    }
}

/// A run of samples.
#[derive(Clone, Copy, Default)]
pub(super) struct Samples {
    pub began: Time,
    samples: u32,
    suspect: u32,
}

impl Samples {
    /// Adds a sample. Returns the window once it is full, and starts the next.
    pub fn add(&mut self, now: Time, suspect: bool) -> Option<Samples> {
        if self.samples == 0 {
            self.began = now;
        }
        self.samples += 1;
        self.suspect += u32::from(suspect);
        (self.samples == WINDOW_SAMPLES).then(|| std::mem::take(self))
    }

    pub fn is_mostly_suspect(&self) -> bool {
        4 * self.suspect >= 3 * self.samples
    }

    pub fn is_mostly_clear(&self) -> bool {
        4 * self.suspect <= self.samples
    }
}

/// A change of verdict, dated by the first of the windows that brought it about.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Change {
    Degraded,
    Recovered { began: Time, ended: Time },
}

/// Whether something is slow, by the evidence so far. The plugin for NCCL judges its routes with this too.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    /// Nothing while it is well.
    pub slow_since: Option<Time>,
    /// Since when the evidence has said otherwise, and its sum.
    doubt: Option<(Time, f32)>,
}

impl Verdict {
    /// Adds the evidence against the verdict from a window that `began` then, which is negative if it bears the verdict
    /// out. The verdict changes once the sum reaches 1. The sum never falls below 0, as in a CUSUM test.
    pub fn update(&mut self, began: Time, evidence: f32) -> Option<Change> {
        let (since, sum) = self.doubt.take().unwrap_or((began, 0.0));
        let sum = sum + evidence;
        if sum < 1.0 - ROUNDING {
            self.doubt = (sum > 0.0).then_some((since, sum));
            return None;
        }
        Some(match self.slow_since.take() {
            Some(began) => Change::Recovered { began, ended: since },
            None => {
                self.slow_since = Some(since);
                Change::Degraded
            }
        })
    }

    /// Whether it is slow, or may be about to be found so.
    pub fn is_suspect(&self) -> bool {
        self.slow_since.is_some() || self.doubt.is_some()
    }
}

/// The latest slow intervals that have ended, each with what was measured in it.
pub(super) struct History<T>(VecDeque<(Time, Time, T)>);

impl<T> Default for History<T> {
    fn default() -> Self {
        History(VecDeque::new())
    }
}

impl<T: Copy> History<T> {
    pub fn push(&mut self, began: Time, ended: Time, finding: T) {
        if self.0.len() == PAST_INTERVALS {
            self.0.pop_front();
        }
        self.0.push_back((began, ended, finding));
    }

    pub fn intervals(&self, now: Time) -> impl Iterator<Item = (T, SlowInterval)> {
        self.0
            .iter()
            .map(move |&(began, ended, what)| (what, SlowInterval::at(now, began, Some(ended))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evidence_adds_up_until_it_is_contradicted() {
        let mut verdict = Verdict::default();
        let mut changes = Vec::new();
        for (second, sign) in (0..).zip("..xx.xx.xxxx..x...".chars()) {
            let contradicts = (sign == 'x') != verdict.slow_since.is_some();
            let evidence = if contradicts { 1.0 / 3.0 } else { -1.0 };
            changes.extend(verdict.update(Time::from_secs(second), evidence));
        }
        let (began, ended) = (Time::from_secs(8), Time::from_secs(15));
        assert_eq!(changes, [Change::Degraded, Change::Recovered { began, ended }]);
    }
}
