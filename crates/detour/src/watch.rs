//! Whether one route is too slow.
//!
//! A connection may get any small share of a NIC that others use too. So the question is not how fast its own messages
//! are, but whether it waits while *both* of its NICs move little for anybody. Each beat gives one sample of that.

use std::time::Duration;

use driftsum_protocol::health::Verdict;

use crate::{Meter, Time};

/// A route is slow if its NICs move less than the yardstick divided by this.
const SLOWER: f32 = 3.0;
/// How far behind that rate it may fall, in seconds.
const GRACE: f32 = 0.06;
/// A rate is measured over this much waiting. It is less than [`GRACE`], so that NICs which are all slow alike have
/// become each other's yardstick before any is condemned.
const RATE_WINDOW: f32 = 0.04;
const _: () = assert!(RATE_WINDOW < GRACE);
/// Smaller messages show a route's latency, and not its rate.
const LEAST_TIMED: u32 = 32 << 10;
/// A lane that delivers nothing for this many seconds is given up, however busy its NICs are.
const SILENCE: f32 = 1.0;

/// What a lane is doing at a beat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    /// It waits for NCCL at one end or the other.
    Idle,
    /// It has yet to open, or to take a receive. That may take long on a NIC that is well.
    Preparing,
    /// Both ends wait for a few bytes, as they did at the last beat. That may be mere latency, which is no fault.
    Stuck,
    /// Both ends wait for many bytes.
    Moving,
}

pub(crate) struct Sample {
    pub activity: Activity,
    /// For how long both ends were polled since the last beat.
    pub attended: Duration,
    /// The receiver's NIC inward, and the sender's outward if it has told.
    pub meters: [Option<Meter>; 2],
    pub yardstick: f32,
    /// The size of the largest message that is under way.
    pub largest: u32,
}

#[derive(Default)]
pub(crate) struct Findings {
    /// The route is slow, and has this rate.
    pub slow: Option<f32>,
    pub is_silent: bool,
    /// A measurement has ended, with this rate.
    pub rate: Option<f32>,
}

/// What each NIC has moved in some time of waiting.
#[derive(Default)]
struct Work {
    bytes: [f32; 2],
    seconds: f32,
}

impl Work {
    fn add(&mut self, fresh: [Meter; 2], seconds: f32) {
        self.bytes = [0, 1].map(|end| self.bytes[end] + fresh[end].bytes as f32);
        self.seconds += seconds;
    }

    /// Those of the busier NIC. The two count the same message at different beats, so only their totals compare.
    fn bytes(&self) -> f32 {
        self.bytes[0].max(self.bytes[1])
    }

    fn rate(&self) -> f32 {
        self.bytes() / self.seconds.max(1e-9)
    }
}

#[derive(Default)]
pub(crate) struct Watch {
    meters: [Option<Meter>; 2],
    verdict: Verdict,
    /// Since the route began to fall behind.
    in_doubt: Work,
    window: Work,
    /// For how many seconds it has been [`Activity::Stuck`] while its NICs moved nothing.
    stuck: f32,
    /// The share of its patience that the lane has used up since it last delivered.
    silence: f32,
    /// How many lanes in a row were given up as silent. Each doubles the patience, so even the slowest route delivers.
    silences: u32,
}

impl Watch {
    pub fn handle_arrival(&mut self) {
        (self.silence, self.silences) = (0.0, 0);
    }

    pub fn handle_new_lane(&mut self) {
        *self = Watch { silences: self.silences, ..Watch::default() };
    }

    pub fn sample(&mut self, now: Time, sample: Sample) -> Findings {
        let Sample { activity, attended, meters, yardstick, largest } = sample;
        let before = std::mem::replace(&mut self.meters, meters);
        let fresh = [0, 1].map(|end| Some(meters[end]?.since(before[end]?)));
        let fresh = fresh.map(Option::unwrap_or_default);
        let waited = if activity == Activity::Moving { attended.as_secs_f32() } else { 0.0 };
        // Messages that share a NIC all end at about the same time, and until then its meter stands still. Those that go
        // the other way hold up the wrapped plugin's own acknowledgements.
        let bunch = fresh.iter().flat_map(|it| it.waiting).fold(0, u64::max) as f32 / yardstick;
        let mut findings = Findings::default();

        let counted = self.in_doubt.bytes();
        self.in_doubt.add(fresh, waited);
        let earned = SLOWER * (self.in_doubt.bytes() - counted) / yardstick;
        // Another connection has left one of these NICs already, perhaps in the other direction.
        let grace = if fresh.iter().any(|it| it.avoided > 0) { GRACE / 2.0 } else { GRACE };
        if self.verdict.update(now, (waited - earned) / (grace + 2.0 * bunch)).is_some() {
            findings.slow = Some(self.in_doubt.rate());
            self.verdict = Verdict::default();
        }
        if !self.verdict.is_suspect() {
            self.in_doubt = Work::default();
        }

        let is_stuck = activity == Activity::Stuck && fresh.iter().all(|it| it.bytes == 0);
        self.stuck = if is_stuck { self.stuck + attended.as_secs_f32() } else { 0.0 };
        if self.stuck > GRACE + 2.0 * bunch {
            findings.slow = Some(0.0);
        }

        self.window.add(fresh, waited);
        if largest < LEAST_TIMED {
            self.window = Work::default();
        } else if self.window.seconds >= RATE_WINDOW && fresh[0].bytes > 0 {
            findings.rate = Some(std::mem::take(&mut self.window).rate());
        }

        let patience = (SILENCE + 16.0 * bunch) * (1 << self.silences) as f32;
        if activity != Activity::Idle {
            self.silence += attended.as_secs_f32() / patience;
        }
        if self.silence >= 1.0 {
            findings.is_silent = true;
            (self.silence, self.silences) = (0.0, (self.silences + 1).min(10));
        }
        findings
    }
}
