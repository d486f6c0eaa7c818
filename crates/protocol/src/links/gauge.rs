//! How fast this host's NICs are, compared with its peers'. Nobody is told a line rate or a fault.
//!
//! Throughput alone can't tell a slow NIC from one with little to do. So a NIC is presumed healthy unless frames are
//! waiting at it now, and only then is what it moves taken to be all that it can.

use std::time::Duration;

use super::Links;
use super::lane::{JITTER, Lane};
use super::peer::{Path, Peer};
use crate::{Host, Rail, Time};

/// A NIC's peak is its best rate over a block long enough that a token bucket's burst is lost in it.
const BLOCK_BYTES: u64 = 3 << 19;
const BLOCK_TIME: Duration = Duration::from_millis(20);
/// Peaks are forgotten after about this many blocks. They age by work done, so that they outlive idle time.
const PEAK_BLOCKS: u32 = 256;
/// A speed is smoothed over the time that this many frames take at the full rate.
const SMOOTHING_FRAMES: f32 = 64.0;
/// A lane is held up if it takes this many times as long as its far end's lanes usually do.
const HELD_UP: f32 = 1.5;
/// A path is slow if it takes this many times as long as both its ends' lanes usually do.
const SLOW_PATH: f32 = 3.0;
/// Nothing is believed of a path that has carried no frame for this long, so that it gets tried again.
const PATH_MEMORY: Duration = Duration::from_secs(1);
/// Speeds above this are noise.
const AS_GOOD_AS_ANY: f32 = 0.9;
const MIN_SURVEY_GAP: Duration = Duration::from_micros(500);
const MAX_SURVEY_GAP: Duration = Duration::from_millis(20);

/// What the far end of a lane last said about it, and about its own NIC on that rail.
#[derive(Clone, Copy, Default)]
pub(super) struct Hearsay {
    pub delay: Duration,
    pub usual: Duration,
    /// In bytes a second.
    pub peak: f32,
    /// When a frame last came.
    pub frame_at: Time,
}

/// How a peer is doing, as far as it matters for giving it work.
#[derive(Clone, Copy)]
pub(crate) struct Fitness {
    /// Of all its NICs together, where 1 is as good as its peers'.
    pub speed: f32,
    /// The direct way to it is slow or dead.
    pub troubled: bool,
}

/// Pairs are (in, out).
#[derive(Clone)]
pub(super) struct Nic {
    /// The median round trip over peers. Not over samples: in a stall, those all come from whoever is slow.
    pub usual: Duration,
    /// The median peak of this rail's NICs, in bytes a second, or 0 if it isn't known yet.
    pub line: f32,
    /// The fraction of that which this NIC seems able to move.
    level: [f32; 2],
    moved: [u64; 2],
    block: ([u64; 2], Time),
    peaks: [f32; 2],
    blocks: u32,
}

impl Nic {
    pub fn peak(&self) -> f32 {
        self.peaks[0].max(self.peaks[1])
    }

    /// The busier direction counts, since a queue in either slows both: acknowledgements wait in it.
    pub fn speed(&self) -> f32 {
        self.level[0].max(self.level[1]).min(1.0)
    }

    fn close_block(&mut self, now: Time) {
        let (bytes, took) = (self.block.0[0].max(self.block.0[1]), now - self.block.1);
        if bytes < BLOCK_BYTES || took < BLOCK_TIME {
            return;
        }
        self.block = ([0; 2], now);
        self.blocks += 1;
        if self.blocks.is_multiple_of(PEAK_BLOCKS) {
            self.peaks = [0.0, self.peaks[0]];
        }
        self.peaks[0] = self.peaks[0].max(bytes as f32 / took.as_secs_f32());
    }

    /// Takes in what was moved in the last `took`, during which the NIC was `full` or not.
    fn weigh(&mut self, took: Duration, full: bool, frame_bytes: u64) {
        let moved = std::mem::take(&mut self.moved);
        let capacity = self.line * took.as_secs_f32();
        if capacity <= 0.0 {
            return;
        }
        let weight = (capacity / (SMOOTHING_FRAMES * frame_bytes as f32)).min(1.0);
        for (level, moved) in self.level.iter_mut().zip(moved) {
            *level += weight * (if full { moved as f32 / capacity } else { 1.0 } - *level);
        }
    }
}

pub(super) struct Gauge {
    pub nics: Vec<Nic>,
    /// Of all NICs together.
    pub speed: f32,
    /// The usual round trip on the quickest NIC.
    pub usual: Duration,
    /// The largest frame of late.
    frame_bytes: u64,
    surveyed: Time,
    surveys: u64,
    has_news: bool,
}

impl Gauge {
    pub fn new(now: Time, rails: usize) -> Gauge {
        let nic = Nic {
            usual: Duration::ZERO,
            line: 0.0,
            level: [1.0; 2],
            moved: [0; 2],
            block: ([0; 2], now),
            peaks: [0.0; 2],
            blocks: 0,
        };
        let nics = vec![nic; rails];
        Gauge {
            nics,
            speed: 1.0,
            usual: Duration::ZERO,
            frame_bytes: 1,
            surveyed: now,
            surveys: 0,
            has_news: false,
        }
    }

    /// A frame has arrived on a rail, or if `outward`, has been acknowledged.
    pub fn count(&mut self, rail: Rail, outward: bool, bytes: u64) {
        let (nic, way) = (&mut self.nics[rail], usize::from(outward));
        nic.moved[way] += bytes;
        nic.block.0[way] += bytes;
        self.frame_bytes = bytes.max(self.frame_bytes - self.frame_bytes / 64);
        self.has_news = true;
    }
}

impl<V: Clone> Links<V> {
    /// This host's speed, where 1 is as good as its peers'.
    pub fn speed(&self) -> f32 {
        self.gauge.speed
    }

    pub fn fitness(&self, host: Host) -> Fitness {
        let peer = self.agent_at(host).and_then(|card| self.peers.get(&card.id));
        let troubled = peer.is_some_and(|peer| peer.path != Path::Good);
        Fitness { speed: peer.map_or(1.0, |peer| peer.speed), troubled }
    }

    /// Changes whenever speeds and paths have been looked at anew.
    pub fn surveys(&self) -> u64 {
        self.gauge.surveys
    }

    /// Looks at all lanes, a few times a round trip while frames are moving.
    pub fn survey(&mut self, now: Time) {
        let gap = (self.gauge.usual / 4).clamp(MIN_SURVEY_GAP, MAX_SURVEY_GAP);
        if !self.gauge.has_news || now < self.gauge.surveyed + gap {
            return;
        }
        let took = now - std::mem::replace(&mut self.gauge.surveyed, now);
        (self.gauge.has_news, self.gauge.surveys) = (false, self.gauge.surveys + 1);
        for rail in 0..self.gauge.nics.len() {
            let full = self.survey_rail(now, rail);
            // Idle time says nothing about a NIC, so it is as slow when the next step starts as it was before.
            let took = if full { took } else { took.min(2 * gap) };
            self.gauge.nics[rail].weigh(took, full, self.gauge.frame_bytes);
        }
        let nics = &self.gauge.nics;
        let (able, line) = nics
            .iter()
            .fold((0.0, 0.0), |(able, line), nic| (able + nic.speed() * nic.line, line + nic.line));
        self.gauge.speed = if able < AS_GOOD_AS_ANY * line { able / line } else { 1.0 };
        self.gauge.usual = nics
            .iter()
            .map(|nic| nic.usual)
            .filter(|usual| !usual.is_zero())
            .min()
            .unwrap_or_default();

        let mut changed = false;
        for peer in self.peers.values_mut() {
            changed |= peer.judge_path(now, self.gauge.usual);
        }
        if changed {
            self.list_troubled();
        }
    }

    /// Updates what is usual on a rail, and says whether frames are waiting at this host's NIC.
    fn survey_rail(&mut self, now: Time, rail: Rail) -> bool {
        let lanes =
            || self.peers.values().flat_map(|peer| &peer.lanes).filter(|lane| lane.rail == rail);
        let nic = &mut self.gauge.nics[rail];
        nic.close_block(now);
        let delays = lanes().filter(|lane| lane.is_measured()).map(|lane| lane.delay(now));
        nic.usual = lower_median(delays.collect()).unwrap_or_default();
        let peaks =
            lanes().map(|lane| lane.hearsay.peak).chain([nic.peak()]).filter(|&peak| peak > 0.0);
        // Positive floats are ordered as their bits are.
        nic.line = lower_median(peaks.map(|peak| !peak.to_bits()).collect())
            .map_or(0.0, |bits| f32::from_bits(!bits));

        // A lane that is slower than its far end's others is held up at this end, or on the path. If most are, it
        // is this end.
        let frame_time = Duration::try_from_secs_f32(self.gauge.frame_bytes as f32 / nic.line)
            .unwrap_or_default();
        let (mut busy, mut held_up) = (0, 0);
        for lane in lanes().filter(|lane| !lane.hearsay.usual.is_zero()) {
            if let Some(delay) = lane.present_delay(now, nic.usual) {
                busy += 1;
                held_up += u32::from(delay > lane.hearsay.usual.mul_f32(HELD_UP) + frame_time);
            }
        }
        held_up >= 2 && 2 * held_up > busy
    }
}

impl<V> Lane<V> {
    /// The round trip, as either end sees it, if the lane is in use.
    fn present_delay(&self, now: Time, usual: Duration) -> Option<Duration> {
        let lately = |at: Time, delay: Duration| now < at + 2 * delay.max(usual);
        if self.has_frames() || self.is_measured() && lately(self.used, self.delay(now)) {
            return Some(self.delay(now));
        }
        Some(self.hearsay.delay).filter(|&delay| lately(self.hearsay.frame_at, delay))
    }
}

impl<V> Peer<V> {
    /// Compares the path with what both of its ends usually see. Says whether the verdict has changed.
    fn judge_path(&mut self, now: Time, usual: Duration) -> bool {
        let factor = match self.path {
            Path::Good => SLOW_PATH,
            Path::Slow => SLOW_PATH / 2.0,
            Path::Dead(_) => return false,
        };
        // Each end's quickest NIC is the yardstick: two hosts may each have good NICs, but none on the same rail.
        let theirs =
            self.lanes.iter().map(|lane| lane.hearsay.usual).filter(|usual| !usual.is_zero()).min();
        let bar =
            usual.max(theirs.unwrap_or(Duration::MAX / 8).min(Duration::MAX / 8)).mul_f32(factor)
                + 2 * JITTER;
        let slow = self.lanes.iter().all(|lane| lane.queueing(now) > bar)
            && self.lanes.iter().any(|lane| now < lane.used + PATH_MEMORY);
        let path = if slow { Path::Slow } else { Path::Good };
        if path != self.path {
            tracing::debug!(host = self.host, ?path, "path has changed");
        }
        std::mem::replace(&mut self.path, path) != path
    }
}

fn lower_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}
