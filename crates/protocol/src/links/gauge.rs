//! How fast this host's NICs are, compared with its peers'. Nobody is told a line rate or a fault.
//!
//! Throughput alone can't tell a slow NIC from one with little to do. So a NIC is presumed healthy unless frames are
//! waiting at it now, and only then is what it moves taken to be all that it can.

use std::time::Duration;

use super::Links;
use super::lane::{JITTER, Lane};
use super::peer::{Path, Peer};
use crate::wire::Beacon;
use crate::{AgentId, Host, Rail, Time};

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

/// A direction through a host's NICs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    In,
    Out,
}

/// What the far end of a lane last said about its own NIC on that rail.
#[derive(Clone, Copy, Default)]
pub(super) struct Hearsay {
    /// How long its frames usually wait, by [`Way`].
    usual: [Duration; 2],
    /// In bytes a second.
    peak: f32,
}

impl From<&Beacon> for Hearsay {
    fn from(beacon: &Beacon) -> Hearsay {
        let usual = beacon.usual_us.map(|us| Duration::from_micros(us.into()));
        Hearsay { usual, peak: beacon.peak_kb_s as f32 * 1e3 }
    }
}

/// How a peer is doing, as far as it matters for giving it work.
#[derive(Clone, Copy)]
pub(crate) struct Fitness {
    /// Of all its NICs together, where 1 is as good as its peers'.
    pub speed: f32,
    /// The direct way to it is slow or dead.
    pub troubled: bool,
}

/// One direction of a NIC.
#[derive(Clone)]
pub(super) struct Flow {
    /// The median wait over peers. Not over samples: in a stall, those all come from whoever is slow.
    pub usual: Duration,
    /// The fraction of the line rate that it seems able to move.
    level: f32,
    /// Since the last survey: the bytes moved, and whether any frame got through without being held up.
    moved: u64,
    calm: bool,
    /// The last two peers in the present run of frames that were held up, and until when each is evidence.
    held_up: [Option<(AgentId, Time)>; 2],
    block_bytes: u64,
}

#[derive(Clone)]
pub(super) struct Nic {
    /// By [`Way`].
    pub ways: [Flow; 2],
    /// The median round trip over peers.
    rtt: Duration,
    /// The median peak of this rail's NICs, in bytes a second, or 0 if it isn't known yet.
    line: f32,
    block_start: Time,
    peaks: [f32; 2],
    blocks: u32,
}

impl Nic {
    pub fn peak(&self) -> f32 {
        self.peaks[0].max(self.peaks[1])
    }

    fn speed(&self) -> f32 {
        self.ways[0].level.min(self.ways[1].level).min(1.0)
    }

    fn close_block(&mut self, now: Time) {
        let (bytes, took) =
            (self.ways[0].block_bytes.max(self.ways[1].block_bytes), now - self.block_start);
        if bytes < BLOCK_BYTES || took < BLOCK_TIME {
            return;
        }
        (self.ways[0].block_bytes, self.ways[1].block_bytes, self.block_start) = (0, 0, now);
        self.blocks += 1;
        if self.blocks.is_multiple_of(PEAK_BLOCKS) {
            self.peaks = [0.0, self.peaks[0]];
        }
        self.peaks[0] = self.peaks[0].max(bytes as f32 / took.as_secs_f32());
    }

    /// Takes in what was moved in the last `took`. If `stalled`, frames for several peers are long overdue.
    fn weigh(&mut self, now: Time, took: Duration, stalled: bool, frame_bytes: u64) {
        let capacity = self.line * took.as_secs_f32();
        let weight = (capacity / (knob!("smooth", SMOOTHING_FRAMES) * frame_bytes as f32)).min(1.0);
        for flow in &mut self.ways {
            let (moved, calm) = (std::mem::take(&mut flow.moved), std::mem::take(&mut flow.calm));
            let full = !calm && (stalled || flow.held_up[1].is_some_and(|(_, until)| now < until));
            if capacity > 0.0 {
                flow.level +=
                    weight * (if full { moved as f32 / capacity } else { 1.0 } - flow.level);
            }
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
        let usual = Duration::ZERO;
        let flow =
            Flow { usual, level: 1.0, moved: 0, calm: false, held_up: [None; 2], block_bytes: 0 };
        let nic = Nic {
            ways: [flow.clone(), flow],
            rtt: usual,
            line: 0.0,
            block_start: now,
            peaks: [0.0; 2],
            blocks: 0,
        };
        Gauge {
            nics: vec![nic; rails],
            speed: 1.0,
            usual,
            frame_bytes: 1,
            surveyed: now,
            surveys: 0,
            has_news: false,
        }
    }

    /// A frame has come in or gone out, after waiting in queues for `queued`.
    ///
    /// If it waited longer than its far end's frames usually do, it waited at this end or on the path. If that goes
    /// for every frame, and for several peers, it is this end.
    pub fn count<V>(
        &mut self,
        now: Time,
        peer: AgentId,
        lane: &Lane<V>,
        way: Way,
        bytes: u64,
        queued: Duration,
    ) {
        self.frame_bytes = bytes.max(self.frame_bytes - self.frame_bytes / 64);
        self.has_news = true;
        let nic = &mut self.nics[lane.rail];
        let frame_time =
            Duration::try_from_secs_f32(knob!("ft", 2) * self.frame_bytes as f32 / nic.line)
                .unwrap_or_default();
        let bar = lane.hearsay.usual[1 - way as usize].mul_f32(knob!("held", HELD_UP)) + frame_time;
        let flow = &mut nic.ways[way as usize];
        flow.moved += bytes;
        flow.block_bytes += bytes;
        flow.calm |= queued <= bar;
        let other = flow.held_up.into_iter().flatten().find(|&(other, _)| other != peer);
        flow.held_up = if queued > bar {
            [Some((peer, now + queued.mul_f32(knob!("until", 1)))), other]
        } else {
            [None; 2]
        };
    }
}

impl<V: Clone> Links<V> {
    /// This host's speed, where 1 is as good as its peers'.
    pub fn speed(&self) -> f32 {
        self.gauge.speed
    }

    pub fn usual_ms(&self) -> f32 {
        self.gauge.usual.as_secs_f32() * 1e3
    } // KNOB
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
            // Idle time says nothing about a NIC, so it is as slow when the next step starts as it was before.
            self.survey_rail(now, rail, took.min(4 * gap));
        }
        let nics = &self.gauge.nics;
        let (able, line) = nics
            .iter()
            .fold((0.0, 0.0), |(able, line), nic| (able + nic.speed() * nic.line, line + nic.line));
        self.gauge.speed = if able < AS_GOOD_AS_ANY * line { able / line } else { 1.0 };
        self.gauge.usual = nics
            .iter()
            .map(|nic| nic.rtt)
            .filter(|usual| !usual.is_zero())
            .min()
            .unwrap_or_default();

        if knob!("speed", 1) == 0.0 {
            self.gauge.speed = 1.0;
        } // KNOB
        if knob!("path", 1) == 0.0 {
            return;
        } // KNOB
        let outward = nics.iter().map(|nic| nic.ways[Way::Out as usize].usual).min().unwrap_or_default();
        let mut changed = false;
        for peer in self.peers.values_mut() {
            changed |= peer.judge_path(now, outward);
        }
        if changed {
            self.list_troubled();
        }
    }

    fn survey_rail(&mut self, now: Time, rail: Rail, took: Duration) {
        let lanes =
            || self.peers.values().flat_map(|peer| &peer.lanes).filter(|lane| lane.rail == rail);
        let median = |of: &dyn Fn(&Lane<V>) -> Duration| {
            lower_median(lanes().map(of).filter(|time| !time.is_zero()).collect())
                .unwrap_or_default()
        };
        let nic = &mut self.gauge.nics[rail];
        nic.close_block(now);
        nic.rtt = median(&|lane| if lane.is_measured() { lane.delay(now) } else { Duration::ZERO });
        for (way, flow) in nic.ways.iter_mut().enumerate() {
            flow.usual = median(&|lane| lane.queueing[way]);
        }
        let peaks =
            lanes().map(|lane| lane.hearsay.peak).chain([nic.peak()]).filter(|&peak| peak > 0.0);
        // Positive floats are ordered as their bits are.
        nic.line = lower_median(peaks.map(|peak| !peak.to_bits()).collect())
            .map_or(0.0, |bits| f32::from_bits(!bits));

        // A dead NIC brings no samples at all.
        let overdue = |lane: &&Lane<V>| lane.oldest_age(now) > 4 * self.gauge.usual.max(JITTER);
        let (late, busy) =
            (lanes().filter(overdue).count(), lanes().filter(|lane| lane.is_measured()).count());
        nic.weigh(now, took, late >= 2 && 2 * late > busy, self.gauge.frame_bytes);
    }
}

impl<V> Peer<V> {
    /// Compares the path with what both of its ends usually see. Says whether the verdict has changed.
    fn judge_path(&mut self, now: Time, usual: Duration) -> bool {
        let factor = match self.path {
            Path::Good => knob!("sp", SLOW_PATH),
            Path::Slow => knob!("sp", SLOW_PATH) / 2.0,
            Path::Dead(_) => return false,
        };
        // Each end's quickest NIC is the yardstick: two hosts may each have good NICs, but none on the same rail.
        let theirs = self.lanes.iter().map(|lane| lane.hearsay.usual[Way::In as usize]).min();
        let bar = (usual + theirs.unwrap_or_default()).mul_f32(factor) + JITTER;
        let waits = |lane: &Lane<V>| {
            let in_flight = lane.oldest_age(now).saturating_sub(self.baseline.rtt() + lane.queueing[Way::In as usize]);
            lane.queueing[Way::Out as usize].max(in_flight)
        };
        let slow = self.lanes.iter().all(|lane| waits(lane) > bar)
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
