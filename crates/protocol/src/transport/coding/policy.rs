//! Whether compression pays, and with which coder.
//!
//! It trades processor time for time on the wire, so it pays only while frames wait for links, and not for threads.
//! The slower the links, the more processor time a byte is worth. But a coder that is short of processors looks like a
//! slower link, which would call for a dearer coder still. So a lower rate counts only if frames waited for links.

use std::time::Duration;

use crate::Coder;

/// A host's rates, in bytes a second, up to which each coder is used. See journal/design/lossless.md.
const PLANES_BELOW: f32 = 80e6;
const PATCHED_BELOW: f32 = 3e9;

/// A period has at least this much time with frames in flight, and this many samples.
const PERIOD: Duration = Duration::from_millis(50);
const PERIOD_SAMPLES: u32 = 16;

/// The share of the waiting bytes that must wait for links for coding to begin, and to go on. TCP's own
/// delays make it 0.1 to 0.3 on a link that has no queue.
const BEGINS_AT: f32 = 0.5;
const GOES_ON_AT: f32 = 0.4;

/// A burst may exceed the measured rate by this factor.
const RATE_ERROR: f32 = 1.1;

/// Coding stops once it has failed to pay in so many more periods than it has paid. One may be another program's burst.
const STRIKES: u32 = 3;

/// It then rests for a number of periods, which doubles each time. Each period that pays takes one off that number.
const MOST_REST: u32 = 256;

/// One look at the transport.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    /// The time since the last sample, without pauses between steps, and the raw bytes sent in it.
    pub took: Duration,
    pub sent_bytes: u64,
    /// The bytes of one lane that wait in the network's queues, and those that wait for a thread at either end.
    pub at_links: u64,
    pub at_threads: u64,
    /// What a healthy host has been seen to carry on the wire, in bytes a second, or 0 if that isn't known yet.
    pub rate: f32,
}

#[derive(Default)]
pub(super) struct Policy {
    /// The sum of the present period's samples, and their number.
    period: Sample,
    samples: u32,
    /// An EWMA over periods of the share of the waiting bytes that wait for links.
    usual_share: f32,
    /// A healthy host's rate, never lowered by a period in which threads were the limit.
    rate: f32,
    /// The dearest coder that the processors can afford.
    ceiling: Option<Coder>,
    strikes: u32,
    /// The periods that are left of this rest, and the length of the last.
    resting: u32,
    rest: u32,
}

impl Policy {
    /// Whether any coder may be chosen.
    pub fn is_coding(&self) -> bool {
        self.ceiling.is_some()
    }

    /// The coder between two hosts, of which the slower has this share of a healthy host's rate.
    pub fn choose(&self, speed: f32) -> Option<Coder> {
        let wanted = match self.rate * speed {
            ..PLANES_BELOW => Some(Coder::Planes),
            ..PATCHED_BELOW => Some(Coder::Patched),
            _ => None,
        };
        wanted.min(self.ceiling)
    }

    /// Returns whether a period has ended, after which the choices may differ.
    pub fn handle_sample(&mut self, sample: Sample) -> bool {
        self.period = Sample {
            took: self.period.took + sample.took,
            sent_bytes: self.period.sent_bytes + sample.sent_bytes,
            at_links: self.period.at_links + sample.at_links,
            at_threads: self.period.at_threads + sample.at_threads,
            rate: sample.rate,
        };
        self.samples += 1;
        let has_ended = self.period.took >= PERIOD && self.samples >= PERIOD_SAMPLES;
        if has_ended {
            let period = std::mem::take(&mut self.period);
            self.samples = 0;
            self.judge(period);
        }
        has_ended
    }

    fn judge(&mut self, Sample { took, sent_bytes, at_links, at_threads, rate }: Sample) {
        let share = at_links as f32 / (at_links + at_threads).max(1) as f32;
        self.usual_share = self.usual_share.midpoint(share);
        let links_limit = share.min(self.usual_share) >= BEGINS_AT;
        self.rate = if links_limit { rate } else { rate.max(self.rate) };
        // However busy the threads are, no link could have carried this much without a coder.
        let beats_links = sent_bytes as f32 > RATE_ERROR * self.rate * took.as_secs_f32();
        let pays = share >= GOES_ON_AT || beats_links;
        self.strikes = if pays || !self.is_coding() {
            self.strikes.saturating_sub(1)
        } else {
            self.strikes + 1
        };
        self.resting = self.resting.saturating_sub(1);
        if self.strikes == STRIKES {
            self.rest = (2 * (self.rest + STRIKES)).min(MOST_REST);
            (self.strikes, self.resting) = (0, self.rest);
        } else if self.is_coding() && pays {
            self.rest = self.rest.saturating_sub(1);
        }
        let before = self.ceiling;
        self.ceiling = match links_limit {
            _ if self.resting > 0 || self.rate == 0.0 => None,
            true => Some(Coder::Planes),
            false => before.min(Some(Coder::Patched)),
        };
        if self.ceiling != before {
            tracing::debug!(?self.ceiling, self.rate, share, "the dearest coder has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GBIT: f32 = 125e6;

    /// Runs one period, in which this many percent of the waiting bytes wait for links, and so many times `rate` is
    /// sent. Returns a healthy peer's coder.
    fn period(policy: &mut Policy, rate: f32, percent: u64, sent: f32) -> Option<Coder> {
        let took = PERIOD / PERIOD_SAMPLES;
        let sent_bytes = (sent * rate * took.as_secs_f32()) as u64;
        let sample =
            Sample { took, sent_bytes, at_links: percent, at_threads: 100 - percent, rate };
        while !policy.handle_sample(sample) {}
        policy.choose(1.0)
    }

    /// A policy that has seen links of this rate to be the limit.
    fn on_links(rate: f32) -> Policy {
        let mut policy = Policy::default();
        (0..2).for_each(|_| _ = period(&mut policy, rate, 90, 1.0));
        policy
    }

    #[test]
    fn slower_links_get_dearer_coders_and_an_unknown_rate_gets_none() {
        let coders = [0.0, 0.1, 2.0, 20.0, 40.0].map(|gbit| on_links(gbit * GBIT).choose(1.0));
        let (planes, patched) = (Some(Coder::Planes), Some(Coder::Patched));
        assert_eq!(coders, [None, planes, patched, patched, None]);
    }

    #[test]
    fn the_slower_end_decides() {
        let policy = on_links(100.0 * GBIT);
        let coders = [1.0, 0.1, 0.005].map(|speed| policy.choose(speed));
        assert_eq!(coders, [None, Some(Coder::Patched), Some(Coder::Planes)]);
    }

    #[test]
    fn nothing_is_coded_while_threads_are_the_limit_however_low_the_rate() {
        let mut policy = Policy::default();
        let mut percents = [20, 30, 10, 70].into_iter().cycle().take(1000);
        assert!(percents.all(|percent| period(&mut policy, 0.1 * GBIT, percent, 1.2).is_none()));
    }

    #[test]
    fn a_rate_that_the_coder_has_capped_chooses_nothing() {
        let mut policy = on_links(40.0 * GBIT);
        assert!((0..100).all(|_| period(&mut policy, 0.1 * GBIT, 30, 1.0).is_none()));
        assert_eq!(period(&mut policy, 0.1 * GBIT, 90, 1.0), Some(Coder::Planes));
    }

    #[test]
    fn busy_threads_go_on_with_the_cheap_coder_while_it_beats_the_links() {
        let mut policy = on_links(0.5 * GBIT);
        assert!((0..100).all(|_| period(&mut policy, 0.5 * GBIT, 5, 1.3) == Some(Coder::Patched)));
    }

    #[test]
    fn a_coder_that_makes_threads_the_limit_is_tried_ever_more_seldom() {
        let (mut policy, mut is_coding) = (Policy::default(), false);
        let coded = (0..3000).filter(|_| {
            is_coding =
                period(&mut policy, 10.0 * GBIT, if is_coding { 5 } else { 90 }, 0.8).is_some();
            is_coding
        });
        assert!((30..60).contains(&coded.count()));
        assert!((0..=MOST_REST).any(|_| period(&mut policy, 10.0 * GBIT, 90, 1.0).is_some()));
    }

    #[test]
    fn one_bad_period_stops_nothing() {
        let mut policy = on_links(GBIT);
        let mut percents = [90, 0].into_iter().cycle().take(100);
        assert!(percents.all(|percent| period(&mut policy, GBIT, percent, 0.5).is_some()));
    }
}
